# A transaction committed although its held cursor failed

Found by a model that tested the import. A transaction wrote a row and declared a `WITH HOLD` cursor whose query
fails, or became read-only after writing a temporary table too. `COMMIT` succeeded, and the session ended.

**Cause.** The local commit, which runs the cursor's query and stores the position, follows the verdict.

**Fix.** `check_local_commit` precedes the submission, and refuses the read-only case with 0A000. `HeldCursors` runs each new held
cursor before the writeset is built, once and read-only, and declares it again over the stored rows. `COMMIT` then only copies those.
The dispatcher tells the engine whether a transaction without a writeset is certified. If not, the cursor stays as it is.

| what the new cursor must keep | how |
|---|---|
| Names, types and modifiers of its columns | The agent describes the portal. Each row is stored as one `record`, and `unnest` accepts binary-coercible types. That covers domains, and `void` through a cast to a private domain. |
| The position with `SCROLL` | `MOVE BACKWARD ALL` is a rewind that returns it. |
| The position without `SCROLL`, for `FETCH ABSOLUTE` | No function tells it, and a failed move ends the cursor. At the end, a move fails exactly if its target is not after the end. So the agent counts down from the rows in the command tags plus 20,000. Beyond that bound the commit gets 0A000. |
| Its text in `pg_cursors` | A comment in the new declaration, which the view decodes |

It loses the table ids of its columns in the row description, and its `creation_time`.

**The first fix** ran a scrollable cursor as a trial in a subtransaction, and refused all others. A join beside writes thus got 0A000, and
a query that failed only in its second run still committed and ended the session. Under the lease it also ended the epoch.

**Failed attempt.** The check ran each new scrollable held cursor to its end and moved it back. A model that retested
it found that this stored the query's side effects three times, and failed valid commits after a failed `FETCH` or by
`statement_timeout`. That was worse than the bug, so it was undone. Two designs were rejected without being built:
adding `SCROLL` to every declaration changes error positions and repeats volatile functions, and a new run of the
query's text has another snapshot and no parameters.

A third design was tried on plain PostgreSQL 15 only. A scrollable cursor over a materialized CTE would run the query
once, before the submission. But `WHERE CURRENT OF` then fails, and `FOR UPDATE` is wrongly accepted.

A fourth was also tried only on plain PostgreSQL 15. The agent would send `COMMIT` before the submission, with a held cursor of
its own whose query queues a deferred trigger. That trigger fires after all cursors have run, once each, and not at all if one
fails, so it could wait for the verdict and store the position. But the transaction must then stay writable, and
`SET TRANSACTION READ ONLY` is what keeps a cursor's query from changing roles or sending notifications outside the writeset.
A query could also close the agent's cursor, and so commit without a verdict. It was not built.

A fifth design is only reasoned. A portal that `COMMIT` has stored should survive an abort later in that commit.
So the agent could send a `COMMIT` that is certain to fail after the cursors have run, and submit the writeset afterwards. That
loses the transaction's temporary writes, and releases its locks before the verdict, which would abort their waiters.

**A stopped replica.** The same model found that such a lock call stopped the replica's applier: the dispatcher
aborted the attempt without an answer, the agent ignored an abort during a commit, and the backend waited forever. An
abort or a failed call now cancels the backend's commit, and the applier then applies the writeset itself.

**Cost** (reasoned, not measured). Three round trips to the backend for each new held cursor of a certified transaction, and up to three
more copies of its rows.

**Tests.** `HeldCursorCommitTest`, `test_failing_held_cursor_commits.py` and
`PostgresSessionTest.refusesReadOnlyModeAfterPermanentAndTemporaryWrites`.
