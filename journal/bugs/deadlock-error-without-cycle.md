# A lock wait without a cycle got 40P01

Found by a model that reviewed the known limits.

| | |
|---|---|
| Symptom | `40P01` after 3.6 s for an advisory lock, and after 7.1 s for a table lock, although the holder waited for nothing. |
| Cause | Timeouts stood in for the cycles that the certifier cannot see: those through a row lock or a fenced commit. |
| Fix | A backend that waits for an advisory lock and blocks another one searches the graph of `pg_blocking_pids`, and fails if two listings in a row show a cycle. A wait for a fence has no deadlock timeout. No unseen cycle through a fence lasts: its holder aborts its blockers on the replica, or releases it when its own commit is fenced, or after `dispatcher.deadlock_timeout_ms` in a wait for an advisory lock. |
| Cost (reasoned) | Such a backend lists all sessions about once a second. A transaction that has released its fence gets `40001` if a writer of the table then commits, also without a cycle. |
| Test | `LockTest.aLongWaitForAFenceIsNoDeadlock`, `LockTest.breaksACycleOfAnAdvisoryLockAndAFencedCommit`, `apps_k32_deadlock_error_without_cycle.py` |

**Open.** `isolation_advisory_wait_releases_table_lock.py` shows that cost. No fix was built. The fences can stay only if a search
sees every wait for them: a fenced commit, its retries, and the row waiters behind it at home. One missed wait would turn a `40001`
into a permanent stop of the table's writers.
