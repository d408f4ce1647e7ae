# A routine missed a commit after an indirect lock, or after the abort of the lock's holder

A model that retested [the previous fix](stale-statement-after-lock-release.md) found the indirect lock. The aborts were
known from reading the code, and the model that fixed them reproduced them.

**Symptom.** A client held a row on one connection, and sold the last seat on another. A routine at `READ COMMITTED` that had
waited for the row sold the seat again. The holder had locked through a function, a view, `DO` or a plain write away from home.
Or its running statement was cancelled or failed, its client disconnected, or its backend was terminated.

**Cause.** Only the dispatcher ordered a release after the earlier commits, and only for the holders and requests that it recognized.

**Fix.** Neither part reads SQL text.

| release | treatment |
|---|---|
| A Run, `Cancel` or `Abort`, a lost link, or a rollback whose barrier did not return | `LockReleaseOrder`: if the engine has reported effects, the replica requests a barrier and applies its version first. Without a started waiter it only sets a flag, and the next waiter requests the barrier. After 2 s the release proceeds as in the next row. |
| An error in the server, or an abort by the engine | `StaleWaiterDetector` samples who waits for whom every 50 ms, each time after a barrier. At the release it aborts the holder's waiters that can still query, if the replica lacks the version of their last sample. The dispatcher runs them again if it can. |

PostgreSQL sends an error before it releases the locks, so the agent has it before the waiter's result.

| rejected (reasoned) | why |
|---|---|
| A dispatcher's barrier for every writer | It delays each later statement at snapshot isolation, also where nobody uses `READ COMMITTED`, and covers no abort. |
| A hidden savepoint around each statement, which keeps the locks after an error | Each statement would be a subtransaction, which changes `xmin` and the search for row locks. |
| A barrier after the error, and an abort of all running routines if the replica is behind it | Under load it always is. Each unique violation would give `40001` to unrelated transactions. |

**Not fixed (reasoned).** An error or abort of the second row can still hide a commit from about the last 100 to 150 ms before it, or
any commit from a routine that has not yet been seen waiting. On one server, the same failure slightly earlier gives the same result.
An error of a holder's first message aborts nobody, because no reply has told its client of a lock.
A holder on [another replica](table-lock-rollback-on-other-replica.md) than the routine is a separate bug.

**Cost (reasoned).** None without `READ COMMITTED`. Beside it, writers at snapshot isolation on that replica wait for a barrier and
the lag at each later statement and at their end, and statements at home wait for such delayed aborts. While a routine runs, its
replica requests 20 barriers per second, and queries the lock waits as often if it runs for over 50 ms. No format or message changed.

**Tests.** `isolation_stale_statement_after_indirect_lock.py`, `isolation_stale_statement_after_holder_abort.py` (all four cases sell
twice at c02c6b92), and the three tests with `Abort` and `Waiter` in their names in `ReplicaAgentTest`.
`isolation_holder_error_hides_latest_commit.py` is an expected failure for an error directly after the commit.
