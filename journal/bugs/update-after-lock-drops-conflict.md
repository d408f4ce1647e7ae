# Updating a locked row dropped its conflict with a holder at `READ COMMITTED`

Found by a model that tested locks.

| | |
|---|---|
| Symptom | A seller at snapshot isolation waited in `FOR UPDATE`, counted, inserted and updated the show. It committed beside the earlier seller, which had locked through a join. |
| Cause | That seller records only the table's lock marker. The waiter took the marker only for a locked row that it had not written. |
| Fix | A transaction takes a second marker for each table that a locking clause can have reached and in which it has locked, updated or deleted a row. The server reports no `FOR NO KEY UPDATE` lock of a row that was then updated, so events alone do not suffice. `READ COMMITTED` records it only if it can reach a locking clause. The first marker also stands for foreign key checks, so with it every child's insertion would abort the parent's lockers. A testing model then locked through a temporary function, so a session with temporary objects counts as having a locking clause. If its tables are unknown, only those count that the backend holds in `ROW SHARE` mode. |
| Cost | `FOR UPDATE` with a write now conflicts with concurrent holders at `READ COMMITTED` that record this marker, also of other rows. One more key in such writesets. |
| Test | `test_update_after_lock_drops_conflict.py`, `test_temporary_code_drops_lock_conflict.py`, `LeaseTest` |
