# `SET` before `LOCK TABLE` sold a ticket twice

Found by a model that tested locks.

| | |
|---|---|
| Symptom | `BEGIN; SET lock_timeout = ...; LOCK TABLE ...` waited, counted on an old snapshot and committed. So did `NOTIFY` and `DISCARD PLANS`. |
| Cause | The agent's own query took the snapshot. The lock still counted as leading, because that was inferred from the client's statements. |
| Fix | The connection itself knows whether any request can have taken the snapshot (`SnapshotUse`). See [the design](../certification-exemptions.md). |
| Cost | The waiter gets `40001`. On one server it would see the first sale. |
| Test | `test_set_before_table_lock_oversells.py`, `test_lock_count_insert_sells_once.py` |
