# A `GRANT` to a role of one server made the backup unrestorable

Found by a model that tested the operator's tools.

**Symptom.** The operator created a role directly on an attached server, and granted it `SELECT` through a dispatcher. `backup`
succeeded, and `restore` failed with 42704. A replica without the role was rebuilt.

**Cause.** The trial runs on the origin, which has the role, and the log never created it.

**Fix.** The origin lists the roles without a key whose names occur in a DDL command, its settings or a change of roles. Before that
step, the applier creates the missing ones, without login. `verify` ignores them, as it does the original.

**A second bug.** The next change of roles through a dispatcher also recorded what the operator had changed since the last schema change.
It got 0A000 after a local `CREATE ROLE`, and would have logged a local password. It now records only catalog rows of its own transaction.
After a local `REVOKE` there is no such row, so it is still recorded. A local `DROP ROLE` has [its own fix](local-role-name-prevents-restore.md).

**Rejected.** Refusing a dependency on such a role: the roles from before format 4 have no key either, and `REVOKE` names a role
without depending on it.

**Not covered.** A log that was written before the fix. A command that also needs a privilege or membership that was granted directly
on the server. A role that is created after the snapshot of the transaction that names it.

**Cost.** Each DDL command scans `pg_authid`. The names are compared as words, so a table with the name of such a role also creates it.

**Test.** `operator_grant_to_local_role_prevents_restore.py`.

Old logs and local privileges have [their own fix](../local-roles.md).
