# A write of only temporary tables committed after an error

Found by a model that tested the import. The client got 57014, 57P03 or 40001 and then saw the row, or a cancel
request ended its session.

**Cause.** The replica committed such a transaction by itself, while the dispatcher assumed that it could discard any
attempt before certification.

**Fix.** The replica commits nothing before `Resolve`. From then on only its reply decides the outcome
(`LocalCommit`), and a timeout ends the session.

**Failed attempt.** The first version ignored cancel requests, lock calls and notices after `Resolve`. A model that
retested it noticed that a held cursor's whole query runs there. Unless the commit is certified, the dispatcher now
handles all three as for any statement, and a termination does not wait (`HeldCursorCommitTest`).

**Cost** (reasoned, not measured). One more round trip to the replica for each transaction that commits only temporary
tables or held cursors.

**Tests.** `history_cancel_of_temporary_table_write.py`, `history_temporary_table_commit_gets_40001.py`,
`suspected_paused_replica_commits_failed_temporary_write.py` and `InterruptedSessionTest`.
