# Waiters for an advisory lock keep its holder from releasing it

**Found** by a model that tested the fix of lock timeouts, which introduced it. **Open,** and no fix was built.

**Cause.** After a routine has changed an execution timeout, `LockCallHandler.awaitLock` leaves the waiter on its backend, because
only that knows its timers. Enough waiters then take all connections. They should be suspended, with a limit at the dispatcher.
The earlier fix was kept: its bugs needed one waiter, and this one needs more than the pool has connections.

**Test.** `guards_advisory_waiters_block_unlock.py`, an expected failure.
