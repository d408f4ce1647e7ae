# A committed transaction got an error that means "not committed"

Found by a model that tested the import. A dispatcher's shutdown, `pg_terminate_backend` or an overflow of the
notification queue during a commit gave 57P01 or 54000 for a transaction that committed. A holder of an advisory lock
got 08007 without an id.

**Cause.** Each caller of `ClientConnection.close` chose its SQLSTATE. Only two considered a commit in flight, and one
of those kept a count instead of the ids. A member of a statement group could also be submitted after its session had
got a FATAL error.

**Fix.** `UnreportedCommits` holds a session's submitted ids until an abort verdict, or until the following
ReadyForQuery is sent to the socket. Every FATAL error, and every error that the dispatcher gives a batch, passes
through it and becomes 08007 with the id. After a FATAL error it refuses submissions, so a group with that member runs
again without it. A terminated session gets the ReadyForQuery of its commit first. No attempt failed.

**A later report of 57P01 during a drain** came from one run on a busy machine, without its client. It was not reproduced: a drain at
every event of the simulation, and four drains of 40 clients with 1,807 commits, gave no committed transaction that SQLSTATE. But 5
committed transactions of psycopg2 clients had no SQLSTATE at all, because libpq can drop that of a FATAL error, and the text of 08007
quoted "terminating connection due to administrator command". A client that matches the text takes that for 57P01. This is the likely
cause, so the text no longer quotes it.

**Cost** (reasoned, not measured). A few uncontended monitor operations per reply. An error names at most the newest
16 commits of one message.

**Tests.** `InterruptedSessionTest`, two cases of the dispatcher's `ContentionTest`,
`history_dispatcher_stop_reports_commit_as_failed.py`, `history_terminate_reports_commit_as_failed.py`,
`history_notification_overflow_reports_commit_as_failed.py` and `history_lock_holder_08007_without_id.py`.
