# Concurrent slow migrations take the same object ids

**Found** by a model that tested the core. Three transactions of over 200 ms created different tables at the same time, and all but
one got `40001`. The ids stayed equal on the replicas. It is a regression of the fix in bug-object-ids-differ.md, which stays because a
lock with two holders is worse than a retryable error. This is open.

**Cause.** A statement's first id is the wall clock in milliseconds, and it takes several consecutive ones. Two early applies insert the
same id into `assigned_ids`, and the one that fails or is rolled back is also its transaction's trial.

| option (reasoned, not built) | why not |
|---|---|
| Microseconds | Collisions only become rarer, and the ids wrap around every 17 minutes. |
| A random first id, or an offset per session | Ids no longer follow the order of creation, in which PostgreSQL scans the children of a table. |
| Repeat the trial with other ids | The first id is in parts that are already in the log. |

**Test.** `apply_parallel_migrations_collide_in_object_ids.py` is an expected failure.
