# A waiter passed a table lock before its holder had committed

Found by a model that tested the core.

**Symptom.** At `READ COMMITTED`, a transaction locked a table of holds, held a seat, and also ran DDL or `RESET application_name`.
An `INSERT ... WHERE NOT EXISTS` that had waited for the lock sold that seat, and both committed.

**Cause.** Such a holder is [rolled back and applied](ddl-commit-releases-row-lock.md). The waiter read the old rows in between,
and a read leaves no conflict key.

**Fix.** The agent reads the holder's table locks before the rollback. A run at `READ COMMITTED` that overlaps the time until the apply
has its own locks read at its end. If one conflicts, the run is aborted after the apply, or after 5 s, and the dispatcher repeats it if it can.

**Not fixed (reasoned).** The check ends when the holder is aborted with an unknown outcome. A run that fails, or that commits
without effects, has no locks left to compare, so its result [can come from the old rows](lock-waiter-ends-on-old-rows.md).

**Cost (reasoned).** One query of the lock table for each such holder at home, and for each overlapping run. A waiter that cannot move gets `40001`.

**Test.** `CommitInPlaceTest.waiterForATableLockSeesACommitThatIsNotInPlace`

A retest found [a waiter that this misses](table-lock-waiter-releases-lock.md), and [needless aborts](lock-waiter-aborted-after-early-release.md).
