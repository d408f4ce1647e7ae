# A local role in a base backup prevented its restore

Found by a model that tested the operator's tools.

**Symptom.** A role of one attached server was in a base backup. The operator dropped it there and created it through a dispatcher.
`restore` failed with 42710. Directly after the local `DROP ROLE`, each change of roles got 0A000.

**Cause.** The log had a plain `CREATE ROLE`. `capture_shared_objects` attributed each missing role to the current transaction.

**Fix.** The logged creation or renaming first renames a role of that name that has no key to `local_OID_NAME`. This is plain SQL, which a
replica of the previous release can apply. A missing role without a key counts as dropped by the transaction only if that holds its lock.

**Rejected.** Adopting the local role: the new one would have its privileges on one server. Dropping it: it can own objects.

**Not covered.** A log that was written before the fix.

**Tests.** `operator_local_role_in_base_backup_prevents_restore.py`, `operator_local_drop_role_blocks_role_changes.py` and
`DdlReplicationTest.renamesLocalRolesWhoseNamesTheLogUses`.
