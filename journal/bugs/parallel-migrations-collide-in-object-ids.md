# Concurrent slow migrations took the same object ids

**Status.** This page describes format 4. [Object ids from the log](../object-ids.md) has replaced its design, and lists what is still open.

**Found** by a model that tested the core. Three transactions of over 200 ms created different tables at the same time, and all but
one got `40001`. The ids stayed equal on the replicas. It was a regression of the [equal object ids](object-ids-differ.md).

**Cause.** A statement's first id is the wall clock in milliseconds, and it takes several consecutive ones. Two early applies insert the
same id into `assigned_ids`, and the one that fails or is rolled back is also its transaction's trial.

**Fix.** `EarlyApplier` starts the early apply of a schema change again after such a duplicate, a deadlock or a preemption, up to 32
times. The origin repeats the checks of its trial if the restart has interrupted them. The parts stay the same: the new apply
waits for the other transaction, and then skips its committed ids, as an apply at the commit record would.

**Failed attempt.** The first version connected in the task that had closed the old connection. 3 of 40 migrations then got
`40001` for "cannot connect". The cause is the [reuse of the file descriptor](new-connection-gets-stale-event.md) within one
iteration of the event loop. With the connection in a later task, 160 of 160 committed (8 sessions, 3 replicas), with equal ids.

| option (reasoned, not built) | why not |
|---|---|
| Microseconds | Collisions only become rarer, and the ids wrap around every 17 minutes. |
| A random first id, or an offset per session | Ids no longer follow the order of creation, in which PostgreSQL scans the children of a table. |
| A replay by the dispatcher | It fails after a result such as that of `RETURNING id`. |

**Cost.** Colliding migrations commit in turn, and repeat their work on the replicas. One that keeps blocking the applier
delays it at each restart, instead of once.

**Test.** `apply_parallel_migrations_collide_in_object_ids.py`.
