# A transaction's own table lock made every commit fail

Found by a model that tested isolation, and reproduced from the code by the one that fixed it.

| | |
|---|---|
| Symptom | At `READ COMMITTED`, `LOCK TABLE` and a write got `40001` ("could not read the changed rows") at each `COMMIT`. The table had a unique expression or partial index, a domain column, a GiST index, or an indexed value above 2,000 bytes. So did `LOCK TABLE` or `TRUNCATE` beside a new temporary table, at any level. |
| Cause | Such a transaction stays open while the key connection reads its row images. That connection needs an `ACCESS SHARE` lock to load the table's row type, and timed out. It never filled its cache, so each retry failed too. |
| Fix | After that timeout the transaction rolls back, and its writeset is built again and applied like that of a `TRUNCATE`. The sessions that have locked the table meanwhile are aborted, because they would block the second build. A transaction with a temporary table or a held cursor cannot commit after a rollback. It repeats the queries to fill the cache, and gets `40001`, so that its retry on that replica commits. |
| Rejected | Skipping the keys of a locked table: their query also verifies text images and refuses writes to an invalid unique index. Running it in the client's backend: that has the client's role, encoding and settings. Rolling back without a first try: the lock's waiters would get `40001` also with a filled cache. |
| Not fixed | The trial of an indexed value above 2,000 bytes always needs the lock. Beside a temporary table or a held cursor, such a transaction still never commits: `isolation_table_lock_blocks_trial_of_large_key.py`, an expected failure. |
| Cost (reasoned) | The timeout of 250 ms, for the first such commit on a replica after a change of the table's definition or statistics, and for each one with such a large value. The lock's waiters then get `40001`. |
| Test | In `ReadCommittedTest`: `lockedTableWithVerifiedRowsCommits`, `nextLockHolderDoesNotBlockTheKeysOfItsPredecessor`, `retryWithALockedTableAndATemporaryTableCommits` |
