# A suspended waiter delayed the detection of a deadlock

Suspected by a model that read the code, and reproduced by the one that fixed it.

| | |
|---|---|
| Symptom | With 20 connections and 40 waiters for a row, a cycle of that row and an advisory lock got `40P01` after 5.7 and 11.8 s. Without those waiters it took 1.6 s. |
| Cause | `LockWaiterQueue` had suspended the holder of the advisory lock, so the search saw its wait only during its turns. |
| Fix | The oldest waiters whose sessions hold advisory locks keep their backends, up to a quarter of the pool. Other suspended waiters hold no lock, and so are in no cycle. |
| Not fixed | Further holders are still suspended, because they could otherwise use all connections. |
| Related | `ServerMonitor.findBlockers` returned no blockers after an error. Its callers poll, so by the code that only delays them. No trigger was found. The first of consecutive errors is now logged. |
| Cost (reasoned) | One flag in the start of a transaction. |
| Test | `guards_suspended_waiter_hides_deadlock.py` |
