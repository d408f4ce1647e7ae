# A leading `SHARE` lock removed the conflict of `FOR UPDATE`

Found by a model that listed the exemptions from certification.

| | |
|---|---|
| Symptom | `LOCK shows IN SHARE MODE; SELECT ... FOR UPDATE` waited for another sale, counted on its old snapshot and committed. So did a lock of another partition. |
| Cause | The table's exclusive access replaced its row keys, and was exempt whatever the lock's mode and member were. |
| Fix | If the lock admits row lockers, the writeset keeps the keys of its rows, and they are certified. So it does after a read of a member without a leading lock, which a testing model found. See [the design](../certification-exemptions.md). |
| Cost | Such a transaction also conflicts with the table's other lock holders, and its commit can wait for a search of the WAL. If it is large, it conflicts with every access of the table. |
| Test | `test_share_lock_drops_row_lock_conflict.py`, `test_partition_lock_drops_read_conflict.py`, `test_lock_count_insert_sells_once.py` |
