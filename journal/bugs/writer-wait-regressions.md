# The wait for open writers hid deadlocks, gave false timeouts and used all connections

Found by a model that tested lock waits. All three came from an
[attempted fix](schema-change-ignores-lock-timeout.md), and needed a session with a `lock_timeout`.

| symptom | cause | test |
|---|---|---|
| A deadlock with DDL or `LOCK TABLE` lasted for the whole `lock_timeout`. | The wait was a `pg_sleep` loop on another backend, which no deadlock search saw. | `RowLocksTest.aDeadlockWithATableLockEndsBeforeTheLockTimeout` |
| `SET STATISTICS`, DDL that a `DO` block skips or whose timeout it catches, and others got `55P03`. | The tables came from the statement's text, and the dispatcher raised the error. | `RowLocksTest.anOpenWriterCausesNoLockTimeoutThatOneServerLacks` |
| Writes of other tables got `57P03`. | Each waiter kept a backend that `LockWaiterQueue` could not suspend. | `guards_writer_waits_exhaust_pool.py` |

**Fix.** The wait was removed. No wait before the statement can know which locks it will take, or let it catch the error.

**Cost.** The original bug is open again. It gives a retryable error, while these gave hangs and errors that no retry avoids.
