# A transaction committed although its held cursor failed

Found by a model that tested the import. A transaction wrote a row and declared a `WITH HOLD` cursor whose query
fails, or became read-only after writing a temporary table too. `COMMIT` succeeded, and the session ended.

**Cause.** The local commit, which runs the cursor's query and stores the position, follows the verdict.

**Fix.** `check_local_commit` precedes the submission, and refuses the read-only case with 0A000. `try_held_cursors`
then runs each new scrollable held cursor to its end as a trial, and restores its position. An error fails the commit as on PostgreSQL. A cursor
that is not scrollable, or that calls an advisory lock function, gets 0A000. Unlike the failed attempt below, the trial is read-only, rolls
its subtransaction back, hides notices, skips failed cursors and has no `statement_timeout`. A volatile query that fails only in its second
run still ends the session, and so does a failing cursor in a transaction without writes that has called `lazyrep.transaction_id()`.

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
It was not built, because a gap in a replacement for that guard would make replicas differ.

A fifth design would need no refusal, and is only reasoned. A portal that `COMMIT` has stored should survive an abort later in that commit.
So the agent could send a `COMMIT` that is certain to fail after the cursors have run, and submit the writeset afterwards. That
loses the transaction's temporary writes, and releases its locks before the verdict, which the home cannot combine with a local commit yet.

**A stopped replica.** The same model found that such a lock call stopped the replica's applier: the dispatcher
aborted the attempt without an answer, the agent ignored an abort during a commit, and the backend waited forever. An
abort or a failed call now cancels the backend's commit, and the applier then applies the writeset itself.

**Cost** (reasoned, not measured). One round trip to the backend in a transaction with both permanent and local effects. The query of its
new held cursor runs twice.

**Tests.** `HeldCursorCommitTest` and `PostgresSessionTest.refusesReadOnlyModeAfterPermanentAndTemporaryWrites`.
`test_failing_held_cursor_commits.py` has the errors.
