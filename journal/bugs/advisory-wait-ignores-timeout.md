# A wait for an advisory lock ignored timeouts

Found by a model that tested isolation, and one that tested clients.

| | |
|---|---|
| Symptom | The wait outlasted `transaction_timeout`, and a timeout from `set_config` or a routine. A routine could not catch `lock_not_available`. |
| Cause | The dispatcher knew only top-level `SET` of two timeouts, and ended the wait by a cancellation. |
| Fix | The lock call carries the backend's three timeouts, and the backend raises `55P03` itself. If a function of an earlier statement can have changed the statement timeout, the waiter keeps its backend, whose timers apply. Waits at the dispatcher obey `transaction_timeout`. |
| Cost (reasoned) | A first batch runs once more after its lock timeout, to raise the error. `25P04` from a wait at the dispatcher ends the transaction but not the session. |
| Test | `RowLocksTest.aRoutineCatchesTheLockTimeoutOfAnAdvisoryLock`, `LockTest.eachTransactionHasItsOwnTransactionTimeout`, `isolation_advisory_wait_ignores_timeout.py`, `clients_lock_wait_ignores_transaction_timeout.py` |
