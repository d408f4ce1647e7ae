# A transaction with DDL released its row locks before it had committed

Found by a model that started two knex migration runners together.

**Symptom.** At `READ COMMITTED`, the waiter got the lock, read the old history and repeated the migration. One of the two got `40001`.
Nothing committed twice.

**Cause.** `TransactionFinisher.submitChanges` rolls the holder back before the trial and the certification. The trial needs its locks.

**Fix.** `EarlyLockReleases` lists the tables in which such a holder has locked rows, until its apply or abort. A statement at
`READ COMMITTED` that has written or locked there keeps its result back meanwhile. If the holder has written the row, the applier
aborts the waiter, which runs again unnoticed. A first message that can have queried after its wait always runs again.

Delaying the start of statements was not built, because the waiter has already started.

**Not fixed (reasoned).** The old behaviour remains if the trial and the apply take over 5 s, or the holder's rows have spilled to disk.
The expected failure `isolation_slow_ddl_commit_releases_row_lock.py` shows the first case.

**Cost (reasoned).** Statements on other rows of these tables wait too, and their timeouts do not count that wait.

**Test.** `RowLocksTest.theWaiterForAHolderWithDdlSeesItsCommit`, whose case with an update failed without the fix.
It replaces a script with sleeps, which passed with the fix.

A model that tested the core found the same with `RESET application_name`, which this fix covers, and with [table locks](table-lock-released-before-commit.md).
