# Backups could not be restored after a replica was rebuilt past a version

Found by a model that tested the operator's tools.

**Symptom.** One replica failed at a version and copied the other. `verify` and `backup` exited with 0, and `restore`
failed at that version.

**Cause.** The rebuild hid that the base backup and the log no longer gave the current state.

**Fix.** A replica that has failed to replay a backup logs that version before it accepts a peer's copy. A later base
backup is then due at once, and `backup` fails for a directory with an older base. The version is a certifier counter,
like a skipped one, so no stored record changes.

**Not covered.** `backup` succeeds until that replay has failed. A version that only the single replica of a cluster has
committed in place is not replayed before a restore.

**Cost (reasoned).** One base backup and a new backup directory for each such version.

**Test.** `operator_backup_unrestorable_after_rebuild.py`. Its first trigger was a defect of apply, which is fixed, so it
now updates a row that it has inserted on the replicas directly. It also requires a restore, where it accepted any failed backup.
