# `ADD COLUMN` with a checked default reverted commits

Found by a model that tested migrations.

| | |
|---|---|
| Symptom | `ALTER TABLE seats ADD c timestamptz DEFAULT now() CHECK (...)` waited for a writer. Afterwards every replica lacked that writer's insertion, update and deletion. |
| Cause | Replicas replace the rows of such a table with the origin's copy. The copy read the snapshot from before the wait, in a subtransaction whose rollback released its lock. Without a query's lock, the table was exempt from certification. |
| Fix | `lock_scanned_table` leaves that lock, unless the table was rewritten. As a second guard, the trial compares the number of copied rows with that of the replaced ones (`TableCopyCheck`). |
| Cost | Such a migration conflicts with the commits since its snapshot, like one that queries its table. The trial scans a copied table twice more, on the origin only. |
| Test | `test_add_checked_column_reverts_commits.py`, `test_ddl_keeps_rows_of_awaited_writer.py`, `TableLockVersionTest` |
