# Verification ignored imported roles, and ignores those from before format 4

Found by a model that tested the operator's tools.

**Symptom.** An imported role had `BYPASSRLS` and another password on one replica, and `verify` exited with 0.

**Cause.** Since `monitoring-role-prevents-backups.md`, the checksums omit roles without an assigned key. An import
assigned none, and neither did formats 1 to 3.

**Fix.** An import assigns each role its name as its key, which is the key that sessions already used.

**Test.** `test_verify_ignores_imported_roles.py` failed before the fix. Roles from before format 4 have [their own fix](../local-roles.md).
