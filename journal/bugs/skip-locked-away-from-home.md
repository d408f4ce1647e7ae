# `SKIP LOCKED` and `NOWAIT` returned locked rows

Partly known from the [differential tests of locks](../lock-differential-tests.md), and reproduced by models that tested
applications and clients. It concerns snapshot isolation only, and certification later aborted one of the holders.

| the statement homed no table because | fix |
|---|---|
| Its first use had no analysis yet, and only an obvious function call waited for one. An autocommit statement never did. | Every query and write that can lock waits for its analysis, for up to 200 ms. |
| The clause was in a nested call, a trigger or a `DO` block. | The analysis follows `NOWAIT` and `SKIP LOCKED` through `CodeIndex`, and the dispatcher reads the block. |
| The clause followed the first 10,000 tokens. | `RowLocking` reads the whole text. |
| Its analysis took longer, or it never has one: a cursor, `CALL`, or a long statement on a view. Found by a model that retested the fix. | `LockProbe` sends its names to a replica, which answers from `CodeIndex`. The statement waits for that until its start deadline. |
| A routine reached the clause through a view. Found in the same retest. | `CodeIndex` has the wait policy of each view. |

Waiting longer for the analysis itself was not built. It needs a backend and table locks, which the transaction or its
waiters can hold.

**Not fixed.** A plain write homes no table, so a later `NOWAIT` on another replica cannot see its lock. `isolation_nowait_misses_lock_on_other_replica.py`
shows that. See the attempt below. The embedded engine
has no home. By reasoning, a probe misses the text behind a SQL `EXECUTE` ([since fixed](locks-with-wrong-analysis.md)) and the names after the first 5,000, and an open
transaction does not wait for one while its replica lacks the newest schema.

**Failed attempt.** A prototype let every write of an interactive transaction claim its table, and the script passed. But it ends
the spreading of writes: of 600 updates of distinct rows by 12 clients on three replicas, one replica ran all 600, against 285, 171
and 144 before. It was discarded. These alternatives were only reasoned:

| alternative | defect |
|---|---|
| Make the writer's replica the home. | Writers can be open on several replicas, and a home can exist already. |
| Try the statement on the other replicas first. | The trials' own locks cause false `55P03`, and the results of `SKIP LOCKED` cannot be merged. |
| Move the open writers home when their table is homed. | A writer that has seen `now()` or a generated id cannot move. |
| Lock their rows at home on their behalf. | Exact, but the answer would depend on every replica, so a paused one would stall it. |

**Cost (reasoned).** The first use of a statement takes one analysis longer. An autocommit call of a function that locks
rows now homes all tables, as does a statement whose probe finds a lock.

**Test.** `RowLocksTest.nowaitAndSkipLockedSeeTheLocksAtHome`

**Under the lease,** the [drain](../drains.md) moves an idle plain writer home.
