# A waiter gets 40001 behind a holder that has only locked (open)

Found by a model that retested [the fix for table locks](table-lock-released-before-commit.md).

| symptom at `READ COMMITTED` | cause |
|---|---|
| A reader that cannot move waits for `LOCK TABLE`. The holder creates another table, and the reader gets `40001`. | That fix compares locks, and ignores what the holder has written. Before it, the reader committed. |
| A routine waits for a row that its holder has only locked. After `RESET`, `TRUNCATE` or `READ ONLY` in the holder, the routine reads old rows, and its `COMMIT` gets `40001`. | The holder is rolled back and applied, and the routine continues in between. |

**Why it is open.** No fix was built. Sparing the waiters of tables that the holder has not written is unsafe, because a lock on one table
can guard another. A fix must keep the holder's locks until the apply. Undoing the first fix would bring back a double sale.

**Test.** `isolation_lock_waiter_aborted_after_early_release.py`, an expected failure.

A model that retested 11080d18 found a regression: such a holder aborts a `COPY` into an unrelated table if any trigger has an exception handler.
The commit stays, because it prevents a double sale. `guards_unrelated_lock_holder_aborts_copy.py` is an expected failure.
