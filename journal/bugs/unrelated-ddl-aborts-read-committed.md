# DDL on an unrelated table aborted READ COMMITTED transactions

Found by a model that ran applications during migrations.

| | |
|---|---|
| Symptom | Index commands, `COMMENT` and `ALTER TABLE` on an unused table gave `40001` to transactions on other tables. |
| Cause | A later statement could run on a snapshot older than its barrier. Its result was then valid only under the analyzed schema, and any newer schema version on the replica aborted the transaction. |
| Fix | Later statements [wait for all tables](stale-statement-at-read-committed.md), so they depend on no analysis. Plain reads do not, and need no check either: this level takes its snapshot after it has resolved names, so the snapshot includes all commits before a newer definition. That page has the cost. |
| Test | `apps_unrelated_ddl_aborts_read_committed.py` |
