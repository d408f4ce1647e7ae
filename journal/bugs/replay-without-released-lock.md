# A replay ran without an advisory lock that its session had released

Found by a model that tested isolation.

| | |
|---|---|
| Symptom | A transaction stored a sum under a session-level lock, unlocked and moved. It committed a sum that existed only while the next holder worked. |
| Cause | A replay answers lock calls from the history. A release forbade only the retry of its own batch. |
| Fix | A release in or after the transaction's first query discards the history. |
| Cost (reasoned) | Such a transaction gets `40001` where it would have moved. |
| Test | `isolation_replay_runs_without_released_lock.py` |
