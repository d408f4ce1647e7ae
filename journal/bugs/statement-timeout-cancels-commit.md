# `statement_timeout` cancelled `COMMIT`

Found by a model that tested clients. With a timeout of 500 ms, a transaction that had loaded 400,000 rows in short statements got `57014` for each
`COMMIT`. So did one with a slow deferred trigger. One server disables the timer before a commit.

**Cause.** The deferred checks and the extraction of the writeset are ordinary statements of the client's backend.

**Fix.** `StatementTimeouts` sets the timeout to 0 for them, locally and without a journal entry. It restores the value before the agent reads the session's settings.

**Cost (reasoned).** One or two more statements in the last round trip of a transaction that needs an extraction, and that has a timeout or can have changed its
session. A plain write that returns its rows has none.

**Not changed.** The agent's other short queries in a client's transaction still run under the timeout. So one of about 1 ms can cancel the `SET` that assigns it.

**Test.** `commit_outcomes/test_statement_timeout_cancels_commit.py`
