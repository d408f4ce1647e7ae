# `READ COMMITTED` did not record the lock of a skipped row

Found by a model that tested locks.

| | |
|---|---|
| Symptom | A seller locked its show with `ON CONFLICT DO UPDATE ... WHERE false` on a table with a trigger, or with an update that a trigger skipped. A later holder at snapshot isolation sold the same ticket. |
| Cause | A statement with user code recorded markers only for tables that it held in `ROW SHARE` mode. |
| Fix | If its code can update or delete, the server lists the written tables that have a `BEFORE` trigger whose source can skip a row, or a fetch through a unique index after a conditional upsert. My first version counted every such trigger, and a testing model showed that an `updated_at` trigger then starved the lockers of other rows. Marking every written table was rejected: a queue's producers would abort all its consumers. Reading the WAL was rejected, because each such commit would wait for a flush while it holds its locks. |
| Cost | One more query in the last round trip. Such a write at `READ COMMITTED` conflicts with each concurrent locking clause on that table at snapshot isolation. |
| Test | `test_skipped_row_lock_is_not_recorded.py`, `test_update_trigger_starves_row_locks.py` |
