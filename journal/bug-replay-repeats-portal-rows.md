# A portal returned rows twice after a replay

Found by a model that tested the import. One pipeline fetched from a portal and ran a `SET` that failed. After
`ROLLBACK TO` and a replay, the portal repeated those rows.

**Cause.** A failed batch is not recorded. The history stayed valid unless one of its listed statements took a
snapshot, and a resumed portal is not listed.

**Fix.** The history survives a failed batch only before the transaction's first query, and only if the batch resumes
no portal. No attempt failed.

**Cost** (reasoned, not measured). A transaction with a failed `SET` or `LOCK` after its first query gets 40001 where
it would need a replay.

**Tests.** `suspected_replay_repeats_portal_rows.py`.
