# An import granted CONNECT to PUBLIC

Found by a model that tested the operator's tools.

**Symptom.** After the import of a database that restricts `CONNECT`, `REVOKE CONNECT` from a role had no effect, and a
later `GRANT CONNECT` did not admit a role. Grant options on the database and the comments of roles were lost.

**Cause.** `source-roles.sql` converted `CONNECT` into `LOGIN`, and granted `CREATE` to each role that had it in effect.

**Fix.** It copies the entries for `CONNECT` and `CREATE` with their grantors and grant options, and the comments.
Former superusers and members of predefined roles get entries of their own. A role without `CONNECT` that would inherit
it from a former superuser or the owner still becomes `NOLOGIN`, which the check now lists.

**Cost (reasoned).** A changed comment of a role now stops an online import, like any other changed definition.

**Tests.** `ImportTest`.
