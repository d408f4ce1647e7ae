# Waiters for a row that was only locked never committed

**Found** by a model that tested the core. Three clients lock a row `FOR UPDATE`, count and insert, with 100 ms under the lock.
One committed every time, and the others got `40001` every time.

**Cause.** PostgreSQL gives a waiter no error if the holder has only locked the row, so the waiter kept a snapshot
from before the holder's commit, and lost at `COMMIT`. Only the winner's next snapshot was current, and it needed no permit.

**Fix.** After a first run at home, `LockConflicts` looks its keys up in `LockHistory`. A later holder makes the run fail as an
update would have, so the dispatcher repeats it with the row's permit. That alone was not enough: the winner's next transaction reached
the row before each retry. So while a loser is expected back, a newcomer loses once too, and queues for the permit.

Single runs of 11 s on PostgreSQL 15, on four loaded cores:

| build | commits of each client | `40001` |
|---|---|---|
| c02c6b92 | 43, 0, 0 | 42 |
| Only the early conflict | 46, 26, 4 | 4 |
| Newcomers lose too | 30, 29, 29 | 0 |

With 20 clients, each committed 4 to 6 times, with three errors in all. Before, eight never committed.

**Not fixed (reasoned).** The keys are known only if the lock needs no extraction, so not for a join, a subquery, a routine or a query that has no analysis yet. A lock
after an earlier statement, such as `SET LOCAL`, is not checked.

**Cost.** One more build of a small writeset, and a retry for each newcomer under contention. Ten clients that lock and then update one
row committed 964 times, against 1,041 before, in single runs.

**Tests.** `RowLocksTest.theWaiterForARowThatIsOnlyLockedSeesTheHoldersCommit` and `LockConflictsTest` replace the load script.
`isolation_join_lock_waiter_always_loses.py` is an expected failure for a join.

**Later fix.** A run with a locking clause whose keys are unknown now reads its locks from the WAL, if a commit has only locked a row
since its snapshot. Later runs are checked too, but never lose as newcomers, because their replay can fail. A check by table needs no WAL,
and was rejected: under load, the lockers of other rows would lose every run. `test_join_lock_waiter_always_loses.py` has five forms.
