# Waiters for an advisory lock kept its holder from releasing it

Found by a model that tested the fix of lock timeouts, which introduced it.

| | |
|---|---|
| Symptom | With 20 connections and 30 waiters in a routine that sets `statement_timeout`, the holder's unlock and 10 waiters got `57P03`. |
| Cause | `LockCallHandler.awaitLock` left a waiter on its backend whenever a timeout differed from the session's. |
| Fix | PostgreSQL reads `statement_timeout` when a statement starts, so the dispatcher applies the session's value and suspends the waiter. It follows a changed `transaction_timeout` itself. |
| Not fixed | If an earlier statement of the same message can have called a function, and the value differs, the waiter keeps its backend, like [one in a later message](lock-waiters-exhaust-home.md). Only the backend knows then which statement set the value. |
| Cost (reasoned) | None. |
| Test | `guards_advisory_waiters_block_unlock.py`, `RowLocksTest.aRoutineCannotChangeTheStatementTimeoutOfAnAdvisoryLockWait` |
