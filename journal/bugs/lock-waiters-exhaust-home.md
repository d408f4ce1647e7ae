# The waiters for one row used all connections of the home

Found by a model that reviewed the known limits.

| | |
|---|---|
| Symptom | With 260 waiters behind an idle holder, 81 of them, a writer of another row and a waiter with a `lock_timeout` of 200 ms got `57P03` after 5 s. |
| Cause | Each waiter kept a backend, and no timeout of the session counted the wait in `HomeAdmission`. |
| Fix | Beyond half of the pool, `LockWaiterQueue` rolls back the newest waiters that are in their first run, and restarts them in turns. The replica reports such a wait, and one for admission, to the dispatcher, which applies the timeouts. |
| Not fixed | A waiter that has run an earlier statement keeps its backend, because its snapshot and locks cannot be restored. `guards_later_lock_waiters_exhaust_home.py` shows the case. While a long lock queue advances, `HomeAdmission` also still admits unrelated transactions in arrival order. |
| Not built | Aborting the newest such waiter when the pool is full. It would move the error from a transaction that has not started to one that has, and each new waiter would abort another. |
| Cost (reasoned) | A suspended waiter loses its position in the lock queue, and is invisible to `pg_blocking_pids`. [Holders of advisory locks](suspended-waiter-hides-deadlock.md) are spared. It can wait up to twice its `lock_timeout`. The server is polled every 50 ms while half of the pool is in use. |
| Test | `guards_k18_lock_waiters_exhaust_home.py` |

**Later fix.** The newest waiter in a later statement is aborted after all, but only when another transaction has used four fifths of its
wait for a backend. That error replaces the one that was about to happen, and it goes to the contended row instead of to any writer.
