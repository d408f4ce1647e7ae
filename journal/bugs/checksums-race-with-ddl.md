# Checksums raced with DDL

Found by a model that tested the operator's tools. The failed backups were a known issue.

**Symptom.** `ADD COLUMN` during `verify` gave intact replicas different checksums, and one was rebuilt. It also waited
for the scan of its table, and readers waited behind it. A periodic `TRUNCATE` failed every base backup.

**Cause.** A table was read long after the snapshot, in one statement. PostgreSQL formats old rows with the current
catalog, and shows a truncated table as empty.

**Fix.**

- A checksum that a later schema change can have affected proves equality, but no difference. It is exact only if no
  schema changed, or if the table is unchanged and its text depends on no other object.
- `ChecksumRounds` repeats only the undecided tables at a later version, and a backup captures its image again. After 30
  rounds without progress, the comparison fails and names the tables. It rebuilds nothing for them.
- `ChecksumScan` reads ranges of pages, and releases the lock after each. A range that takes over 200 ms is divided.
  One page has no time limit, so no table is too large or too slow.
- After three rounds without progress, each remaining table stays locked for its scan. A model that retested the fix
  found that a table that was truncated during every scan still failed each backup.

**Cost (reasoned).** One round trip for up to 1,024 pages, and a second scan of a table that DDL has changed.
DDL that meets a locked scan waits for it, and apply on that replica waits behind the DDL.

**Tests.** `ChecksumSnapshotTest` runs 12 kinds of DDL between a snapshot and its scan.
`operator_verify_rebuilds_intact_replica.py`, `operator_checksum_blocks_add_column.py` and
`operator_truncate_fails_base_backup.py` failed before the fix. `operator_reloaded_table_fails_base_backup.py` and
`scanWithALockEndsBeforeAWaitingTruncation` cover the lock.
