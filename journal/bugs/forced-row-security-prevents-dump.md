# No role could dump a table with forced row security

Found by a model that tested the import.

**Symptom.** `pg_dump` failed for every role, and with `--enable-row-security` it dumped no row.

**Cause.** Only a superuser or a role with `BYPASSRLS` reads all rows. No client is a superuser, and none could grant
the attribute.

**Fix.** The engine removes the option from `CREATE ROLE` and `ALTER ROLE`, and then calls a function that only the
database's owner may execute (`PrivilegedClause`). The log carries the attribute like the others.

A model that tested this fix found that its new branch for DDL hid the one that records `REASSIGN OWNED`, which then got `0A000`.
The two are merged, and `sql_reassign_owned_refused.py` tests that.

**Rejected.** Giving the attribute to the owner would turn off the forced policies of applications that connect as it.

**Not covered.** Inside a routine, the option still gets `42501`.

**Tests.** `adoption_forced_row_security_prevents_dump.py` and `RolesTest`.
