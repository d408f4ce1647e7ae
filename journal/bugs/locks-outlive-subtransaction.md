# Locks survived the rollback of their subtransaction

Found by a model that tested isolation.

| | |
|---|---|
| Symptom | After `SAVEPOINT`, `LOCK TABLE` and `ROLLBACK TO`, another session's `LOCK TABLE ... NOWAIT` got `55P03`. |
| Cause | `ROLLBACK TO` released the advisory locks since the savepoint, but not the fences. |
| Fix | It releases those too, and a replay does not take them again. |
| Not fixed | A transaction-level advisory lock in a PL/pgSQL block that catches an exception lasts until the transaction ends, because the server reports no such rollback. Two markers were considered and not built. A local setting is also removed by `RESET ALL`, which would release a held lock. A native advisory lock for each lock would let one session fill the server's lock table. `isolation_locks_outlive_subtransaction.py` shows the case. |
| Cost (reasoned) | None. |
| Test | `RowLocksTest.aRollbackToASavepointReleasesOnlyTheLaterTableLocks` |
