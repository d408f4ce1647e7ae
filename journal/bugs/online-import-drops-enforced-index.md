# An online import dropped a unique index that the source enforced

Found by a model that tested the journal's unproven items.

**Symptom.** A `CREATE UNIQUE INDEX CONCURRENTLY` timed out in the source during an import. The cutover exited with 0, and the cluster
sold a seat twice that the source had refused.

**Cause.** `pg_dump` omits an invalid index, so the fingerprint did not change. Only the [first check](import-omits-invalid-unique-index.md) looked for one.

**Fix.** The cutover repeats that check while the source is closed, and opens it again. Adding such indexes to the fingerprint would have
stopped the import during every `REINDEX CONCURRENTLY`. It costs one catalog query.

**Test.** `test_online_import_drops_enforced_index.py`.
