# Verification ignored imported roles, and ignores those from before format 4 (partly open)

Found by a model that tested the operator's tools.

**Symptom.** An imported role had `BYPASSRLS` and another password on one replica, and `verify` exited with 0.

**Cause.** Since `bug-monitoring-role-prevents-backups.md`, the checksums omit roles without an assigned key. An import
assigned none, and neither did formats 1 to 3.

**Fix.** An import assigns each role its name as its key, which is the key that sessions already used.

**Open.** A role from before format 4 is compared only after a renaming, which assigns its key. Designs considered, none built:

- Keys for all roles at the upgrade also go to a monitoring role on an attached server, which then fails every base backup.
- A comparison of the roles that all replicas have does the same once each server has such a role, because the salts differ.
- A comparison of the roles that the database's objects refer to misses a login that has only memberships.

**Tests.** `operator_verify_ignores_imported_roles.py` failed before the fix. `operator_verify_ignores_old_roles.py` is
expected to fail.

**Why no rule can decide it (reasoned).** In one history, an old log creates a role, and a fault changes it on one server. In another, the
operator creates that role on each attached server, with those two definitions. Once the log is truncated, nothing records which one
happened. `verify` must fail for the first and pass for the second. A rebuild copies such local roles to the agent's own servers too.
