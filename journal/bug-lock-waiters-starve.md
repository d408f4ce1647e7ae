# Waiters for a row that is only locked never commit

**Found** by a model that tested the core. Three clients lock a row `FOR UPDATE`, count and insert, with 100 ms under the lock.
One committed 47 to 50 times in 15 s, and the others got `40001` every time. The last release fails too. This is open.

**Cause (from the code).** PostgreSQL gives a waiter no error if the holder has only locked the row, so the waiter keeps a snapshot
from before the holder's commit, and loses at `COMMIT`. Only the winner's next snapshot is current, and it needs no permit.

**Attempt.** None. The waiter would have to move to a new snapshot after its wait. It does so if the first statement updates the row.

**Test.** `isolation_lock_waiters_starve.py` is an expected failure.
