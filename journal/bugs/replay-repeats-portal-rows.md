# A portal returned rows twice after a replay

Found by a model that tested the import. One pipeline fetched from a portal and ran a `SET` that failed. After
`ROLLBACK TO` and a replay, the portal repeated those rows.

**Cause.** A failed batch is not recorded. The history stayed valid unless one of its listed statements took a
snapshot, and a resumed portal is not listed.

**Fix.** The history does not survive a failed batch that resumes a portal, or that closes one after the transaction's
first query.

**Failed attempt.** The first version discarded the history after every failed batch that followed the first query. A
model that retested it got 40001 from `LOCK TABLE` after a failed `NOWAIT` in a savepoint.

**Cost** (reasoned, not measured). A transaction with such a batch gets 40001 where it would need a replay.

**Tests.** `suspected_replay_repeats_portal_rows.py` and `PostgresSessionTest.retriesAFailedTableLockAfterAQuery`.
