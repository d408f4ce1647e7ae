# `SKIP LOCKED` and `NOWAIT` returned locked rows

Partly known from the [differential tests of locks](lock-differential-tests.md), and reproduced by models that tested
applications and clients. It concerns snapshot isolation only, and certification later aborted one of the holders.

| the statement homed no table because | fix |
|---|---|
| Its first use had no analysis yet, and only an obvious function call waited for one. An autocommit statement never did. | Every query and write that can lock waits for its analysis, for up to 200 ms. |
| The clause was in a nested call, a trigger or a `DO` block. | The analysis follows `NOWAIT` and `SKIP LOCKED` through `CodeIndex`, and the dispatcher reads the block. |
| The clause followed the first 10,000 tokens. | `RowLocking` reads the whole text. |

**Not fixed.** A plain write homes no table, so a later `NOWAIT` on another replica cannot see its lock. Homing every
write would put all writers on one replica. `CALL` has no analysis, and neither has a statement whose analysis takes
longer than the wait. The embedded engine has no home. `isolation_nowait_misses_lock_on_other_replica.py` shows the first two.

**Cost (reasoned).** The first use of a statement takes one analysis longer. An autocommit call of a function that locks
rows now homes all tables.

**Test.** `RowLocksTest.nowaitSeesTheLocksAtHome`
