# A transaction committed although its held cursor failed (partly fixed)

Found by a model that tested the import. A transaction wrote a row and declared a `WITH HOLD` cursor whose query
fails, or became read-only after writing a temporary table too. `COMMIT` succeeded, and the session ended.

**Cause.** The local commit, which runs the cursor's query and stores the position, follows the verdict.

**Fix.** `check_local_commit` precedes the submission. It runs each new scrollable held cursor to its end and moves it
back, and refuses the read-only case with 0A000. A cursor that is not scrollable, by `NO SCROLL` or by its plan,
cannot move back, so the bug remains for it. It also remains for a transaction without a writeset that has called
`lazyrep.transaction_id()`. Two designs were rejected without being built: adding `SCROLL` to every declaration
changes error positions and repeats volatile functions, and a new run of the query's text has another snapshot and no
parameters.

**Cost** (reasoned, not measured). In a transaction with a writeset, the unread part of a scrollable held cursor runs
three times instead of once.

**Tests.** `PostgresSessionTest.aFailingHeldCursorPreventsTheCommit` and
`aHeldCursorKeepsItsPositionAcrossTheCommitOfAWrite`. `suspected_failing_held_cursor_commits.py` shows the open part.
