# A backup did not restore after the owner was renamed

Found by a model that tested the operator's tools.

**Symptom.** On PostgreSQL 15, a role with `CREATEROLE` renamed the owner. `restore` then exited with 1.

**Cause.** `StagingDatabase.resetOwnerPassword` altered the role with the configured name.

**Fix.** It alters the role that owns the database. The restored owner keeps its new name, and the configuration keeps the first one.

**Test.** `operator_grant_to_local_role_prevents_restore.py`.
