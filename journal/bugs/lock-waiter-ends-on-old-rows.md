# A lock waiter failed or finished on the old rows (partly open)

Reasoned by the model that made [the fix for table locks](table-lock-released-before-commit.md), and reproduced by another.

| | |
|---|---|
| Symptom | At `READ COMMITTED`, a holder locked a table, deleted a key and ran DDL. An `INSERT` of that key waited, and got `23505`. A query with `COMMIT` in its message counted the old rows. The `INSERT` also fails behind a row lock. |
| Cause | The holder is rolled back and applied, and the waiter runs in between. Its error or rollback releases the locks that would show that. |
| Fix | The agent lists the holder's waiters before the rollback. If the first run of such a waiter ends without locks, it is suspended until the apply, and runs once more. The dispatcher sees no abort, and applies the timeouts. |
| Still open | A later statement, one after `SAVEPOINT`, one with `COPY`, `setval` or an advisory lock (`isolation_unrepeatable_waiter_fails_on_old_rows.py`), and an apply that takes over 5 s. By reasoning, also a session with temporary tables, a streamed result, and a statement that the list lacks, because it arrives during the commit or is second in a row's queue. |
| Not built | Aborting a later statement would give `40001` also if its error was right, and `ROLLBACK TO` could not recover. Repeating every failed run would delay statements on other tables. |
| Cost (reasoned) | One more query for each holder that cannot commit in place. The waiter's error comes up to 5 s later. |
| Tests | `CommitInPlaceTest.waiterThatEndsWithoutLocksSeesACommitThatIsNotInPlace`, and the expected failure `isolation_table_lock_waiter_ends_on_old_rows.py` |
