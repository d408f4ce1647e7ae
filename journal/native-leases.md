# Identity values from the backend's native cache

## Problem

The default of an identity column is a `NextValueExpr`, which calls no function that can be replaced. A row trigger
exchanged its native value for one of the log. To do so it had to infer which values were drawn and which were explicit,
in 591 lines of SQL whose state a rollback could undo. Nested inserts stored duplicates, moved rows got another id, and
a row could be routed to the partition of its native value. About a fifth of 93 random nested programs differed from
PostgreSQL, and [each patch](bug-identity-after-nested-rollback.md) moved the errors elsewhere.

## Options

The experiments ran on plain PostgreSQL 15 and 18, with equal results.

| option | result |
|---|---|
| Give the column a `nextval` default, like `serial` | With `attidentity` set, the default is ignored: an `INSERT` fails with "no owned sequence found". With it cleared, `GENERATED ALWAYS` accepts an explicit value. The rewriter decides `OVERRIDING` from the same field, and no trigger sees that clause. Rejected. |
| Make the native value a recognizable token | Partitions are chosen before any row trigger, and the order of nested draws is lost. Not built. |
| Position the replica's storage in a granted range | All backends draw from it, and its only bound, `seqmax`, is visible to `pg_dump`. So each range needs spare values for all backends. A session that moves to a replica with a lower range would discard that range. Not built. |
| One replica owns the counter | A paused replica would stall all inserts. Not built. |
| **Fill each backend's native cache with granted values** | Chosen. A fill took 0.12 ms on 15 and 0.09 ms on 18, as the mean of 10,000. |

## How the cache is filled

`nextval` serves a backend's cache without touching the storage. A subtransaction updates `pg_sequence` so that the next
call wraps around to the value before the lease and caches the rest, makes that call, and rolls back. The cache survives
the rollback. Positioning with `setval` would show readers a storage that moves back, and repairing the storage
afterwards would discard the cache.

Values are never replaced, so explicit values, partition routing, moved rows, `currval` and `lastval` are PostgreSQL's own.

**Invariant.** No run succeeds unless the log has granted every native draw to its transaction. A cache is consecutive, so
`currval` implies all draws. The row trigger reports it, and the agent takes exactly those values from the lease. The
agent's state is not rolled back. The backend's copy only says when to refill.

A statement can draw several times before any trigger fires: `WITH p AS (INSERT ...) INSERT ... VALUES ((TABLE p))` drew
twice in the experiment. The statement's text selects the spare values for that. If they do not suffice, the backend
continues in the storage. The agent accepts that only if the count of storage reads proves consecutive values, and the
certifier then grants the same ones. Otherwise the transaction gets `40001`.

## Costs

- A lease must exist before the row does. A plain single-row `INSERT` leases one value, and a plain statement with explicit
  ids none. Any other statement leases a spare value and returns it, which is a second log entry. While sessions draw
  concurrently the return fails, and the value is a gap.
- Each fill leaves a dead row in `pg_sequence`, 84 bytes if nothing prunes it.
- The storage is left at the end of the lease. The agent moves it back with the return, because `ALTER ... MAXVALUE` checks it.
- A row that fails before any trigger or sequence function has run leaves no gap, because its draw is never reported.
- A bigint sequence skips its first value if no bigint precedes it.

## Not changed

A cache of the replica still serves only transactions that began before it was requested, so a short transaction
[waits for a log entry](bug-sequence-order.md). Native leases work with any policy of the allocator.
