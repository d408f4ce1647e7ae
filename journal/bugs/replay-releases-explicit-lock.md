# A replay released locks that the client was told it held

Found by a model that checked recorded histories for overlapping lock holders, and by one that followed its leads.

**Symptom.** A held `FOR UPDATE` or `LOCK TABLE`, and B waited. A then lost a conflict on another row, was aborted by the applier while
idle, lost at its commit, took an advisory lock whose holder had committed since its snapshot, or changed its isolation level. B got the lock and
committed, and A committed too. With the lock as a mutex around work on a second connection, the last ticket was sold twice.

**Cause.** A replay rolls the old attempt back first. Equal results prove that the transaction's own reads and writes are consistent, and
nothing about its locks. Four callers each decided by themselves whether explicit locks mattered, and the fifth never asked.

**Fix.** `TransactionHistory` records which batches have asked for a lock, and forgets those that `ROLLBACK TO` has undone.
`Repeatability.canReplay` is false after one, and every path asks it. Code with unknown tables counts as a lock while all tables are leased,
because the engine then does not report a lock in dynamic SQL.

A waiter used to rely on a replay at its commit if its lock came from dynamic SQL or a trigger. The home now checks such a lock against the
previous holders before the statement returns, as it did for a locking clause, so that statement can still run again.

**Cost.**

- A holder at snapshot isolation that then loses another row gets `40001`, as on one server.
- A holder at either level whose commit loses to a schema change or a large transaction gets `40001` too. A replay used to hide that.
- `SET TRANSACTION ISOLATION LEVEL` after `LOCK TABLE` gets `0A000` if it changes the level. One server accepts it. An attempt keeps its
  level, and a second attempt cannot take an exclusive lock while the first has it. `40001` would have come at every retry.

**Open.** At `READ COMMITTED` under a lease of all tables, the lock of a trigger counts only if an analysis has shown it. Counting every write made
concurrent transactions with `ANALYZE` fail, whose conflict a replay hides.
A move after a lost conflict still releases the locks of plain writes, unless their client has [paused](paused-writer-loses-row-lock.md).

**Tests.** `test_move_releases_row_lock.py`, `test_isolation_change_releases_table_lock.py`, and `lock_overlap` in `lazyrep check`.
In one run of 12 s each with `--models row-locks`, 0.2.0 had 58 overlaps and 75 aborts in 1,018 transactions. With the fix there were none and 223 in 1,361.
