# Snapshots, table locks and advisory locks

Times are single runs on PostgreSQL 15, on a machine with a load average above 60.

## A replay instead of a lazy snapshot

Three faults had one shape: the transaction needed a newer snapshot than it had. `SET` and `SAVEPOINT`
took one. A backfill read the snapshot, while its `ALTER TABLE` was certified as of its lock. An advisory
lock did not make its holder see the previous holder.

| option | outcome |
|---|---|
| Keep the backend from taking a snapshot | Not built. The agent runs a `SELECT` after each `SET` and before each `SAVEPOINT`, both engines would need it, and it helps only before the first query. |
| Abort whenever the locked table changed after the snapshot | Not enough. Migration tools read their history table first, so a backfill of a busy table would never commit. |
| Replay at a failed commit | Not built. By then the client has seen `UPDATE n` and `RETURNING id`, which differ. |
| Replay before the batch that needs the snapshot | Chosen. Six interactive migrations committed at the first try beside eight writers, and all 506 acknowledged rows had their backfilled values. |

A replay gets the recorded answers to its lock calls, so it takes no lock twice. That replaced two special
cases for transactions that open with a lock request. The first query after `SET LOCAL` or `SAVEPOINT` now
costs one more barrier, and one more round trip if anything has committed since. A migration repeats its
earlier statements once for each busy table that it locks. Neither cost was measured.

The replay is an optimization for table locks. Safety comes from `pg_locks`: a table that the transaction
holds in a mode that queries take must be unchanged since the snapshot. A foreign key's validation takes
such a lock too, which the replay makes harmless. A first version always gave up the old attempt, and so
failed `SELECT` of a changing value followed by plain DDL. A history of only queries now keeps it.

## Locks that a rollback releases

A routine can read a table in a block that raises and catches an error, and keep the rows in a variable.
`pg_locks` then lacks the query. `ROLLBACK TO` had the same gap for DDL that followed it. In both
reproducers a `TRUNCATE` committed and removed a row that the transaction had never seen.

| option | outcome |
|---|---|
| The scan counters of the statistics, which no rollback resets | Not built. They include the scans of the DDL itself and of the backend's earlier transactions, so a busy table would nearly always count. |
| Certify all DDL as of the snapshot | Not built. Plain DDL after `SELECT now()` would never commit on a busy table. |
| Do so after `ROLLBACK TO`, or code that may catch an error | Chosen. That is any routine with `EXCEPTION WHEN`, dynamic SQL or another language. Where a replay is possible, it costs nothing more. |

A parallel worker releases its locks too, when it exits. With `force_parallel_mode`, a `TRUNCATE` committed
after a `PARALLEL SAFE` function had missed a row. Such a routine now counts like one with an exception handler.
Disabling parallel workers was rejected, because it would slow every large query.

## What a replay must not repeat

A replay ran `setval` again, and another session drew 101 twice. A retry of a whole transaction could do the
same. The replica now announces each `setval`, and the dispatcher forbids both. Skipping the call in the replay
was rejected: a `nextval` after it would not return the value that follows.

`SELECT pg_advisory_xact_lock(1), current_timestamp` counted as a mere lock call, whose result a replay
does not compare, so the transaction's time changed. It now counts as a query.

## The previous holder

The conflict key of an advisory lock was missing for a session-level holder in a later transaction, and was
never checked for a holder without changes. Every writeset already names its session's locks, so the
certifier notes its version for each, and returns that with the next grant. Keys in the conflict window
would have been deterministic, but would change the evictions, and so the verdicts, of an old log.

## Lost locks

A lease that the dispatcher times itself would depend on a clock. A logged check costs an fsync for each
answer. The check therefore travels in a barrier round. The oldest lock stands for all, because a revocation
takes them together. The check sits in front of the socket, so no kind of answer can bypass it.

## A fence holder that waits

Releasing the fence was the first idea. But the waiting DDL is ahead of the applier in PostgreSQL's lock
queue, so the first commit aborts it. It aborts its blockers instead, as its commit would on every other replica.

## Idle transactions

The guess was a missing timeout. A session with a fixed replica did get `57P03` after 5.2 s. The cause was
routing: with three replicas, transactions failed from the 293rd of 540, because idle ones add nothing to a
replica's queue length. With the heartbeat's `isFull` and eviction, all 545 opened, and a further one took 0.47 s.
