# The source of a backup retained WAL without a limit

Found by a model that tested the operator's tools.

**Symptom.** Bulk loads during a slow base backup grew `pg_wal` to over 800 MB with a `max_wal_size` of 64 MB.

**Cause.** The image held its replication slot until the copy ended.

**Fix.** `ImageWal` releases the slot, which fails the copy, once the WAL exceeds the remaining free space or
`postgres.max_backup_wal_mb`. A small fixed default would fail every backup of a large, busy database, and
`max_slot_wal_keep_size` cannot follow the free space.

The receiver now [copies the WAL as it is written](../streamed-backup-wal.md), and `ImageWal` applies the limit only to what it lacks.

**Cost.** A second connection for each image.

**Test.** `operator_backup_retains_unlimited_wal.py` sets the new limit. No test fills a disk to reach the other one.
