# A held row lock had no conflict key

Found by a model that tested isolation. The case of pruning was [known](../commit-in-place.md#a-pruned-key-share-lock).

| | |
|---|---|
| Symptom | At READ COMMITTED, code that locks, counts and inserts sold two tickets for one seat, if the second seller ran on another replica. |
| Cause | Simple statements reported only the rows that they returned, and started no WAL tracking. But a row that fails its recheck stays locked, and PostgreSQL logs no second record when the transaction locks it again. An untracked foreign key check likewise hid a pruned `FOR KEY SHARE` lock from the count of lock records. |
| Fix | At READ COMMITTED, tracking starts before the first statement that writes or locks, and the search covers every written table. |
| A second cause | The random test below then found that a locking clause which waits for an update locks the new row version with a WAL record of type `LOCK_UPDATED`. The search ignored those, so after such a wait a lock in a subquery or routine had no key. It now reads them. |
| A first attempt | It also scanned the parent table after a plain `INSERT` whose referenced row version had been pruned. The inserted row gives that key, so the scan now needs a locking clause or user code. |
| Cost (reasoned) | Each update at that level waits for a WAL flush and reads its WAL range at `COMMIT`, while it holds its locks. It no longer commits from a preview. |
| Tests | `HeldLockKeyTest` compares the keys with `pgrowlocks` after 400 random schedules, and failed at the second before the fix. `PrunedKeyShareTest` and `ReadCommittedTest` have the two reported cases. |
