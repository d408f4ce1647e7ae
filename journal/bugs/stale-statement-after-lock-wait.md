# A routine missed a commit after it had waited for a lock

Found by a model that tested isolation.

| | |
|---|---|
| Symptom | At `READ COMMITTED`, a routine that took an advisory lock, counted and inserted sold a seat twice. The previous holder had committed its sale on another connection. |
| Cause | The barrier of the batch preceded the wait, and the grant required only the commits of the holder's own session. |
| Fix | A new barrier follows the grant, and the call returns once the replica has applied its version. That is skipped if the session already held the lock, or has only called lock functions. |
| Not covered | Row and table locks have [their own fix](stale-statement-after-rollback.md). |
| Cost (reasoned) | One barrier and the replica's lag for each such advisory lock at `READ COMMITTED`. |
| Test | `isolation_stale_statement_after_advisory_wait.py` |
