# A transaction from a shared backend missed a row in a new index

Found by a model that tested the fast paths. A transaction started, a hold became a sale, and `REINDEX CONCURRENTLY` or
`CREATE INDEX CONCURRENTLY` ran. The transaction then found neither the hold nor the sale, in 12 of 12 rounds.

**Cause.** A concurrent build omits the rows that only older snapshots see, and waits for those snapshots. PostgreSQL lists their backends
once. The list had the shared backend, and not the reserved one that imported the snapshot later.

**Fix.** A replica starts a concurrent index change only after all shared transactions have imported their snapshots, and shares no
interactive transaction until that change has ended. An autocommit statement never leaves the shared backend with its snapshot, so
the build waits for it.

Aborting each import during a build would keep the sharing, but gives `40001` to every transaction that lasts for 500 ms or calls `now()`.

**Cost (reasoned).** Interactive transactions have backends of their own during a concurrent index change, and for 5 s after it.

**Test.** `isolation/test_shared_reader_misses_row_in_new_index.py`, and `test_readers_beside_generated_migrations.py`
