# Identity values from the backend's native cache

## Problem

The default of an identity column is a `NextValueExpr`, which calls no function that can be replaced. A row trigger
exchanged its native value for one of the log. To do so it had to infer which values were drawn and which were explicit,
in 591 lines of SQL whose state a rollback could undo. Nested inserts stored duplicates, moved rows got another id, and
a row could be routed to the partition of its native value. About a fifth of 93 random nested programs differed from
PostgreSQL, and [each patch](bugs/identity-after-nested-rollback.md) moved the errors elsewhere.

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

## Draws that no trigger reports

At first only the row trigger reported `currval`, and the end of a run returned every other value. A row can skip that trigger:
an earlier trigger returns `NULL`, the `WHERE` clause of `COPY` rejects it, it belongs to a temporary child, or it fails. Client code
had then seen the value, and the next statement drew it again.

| option | result |
|---|---|
| Make our trigger the first | Covers one of the four cases. Not built. |
| An `AFTER STATEMENT` trigger | It does not fire after an error, also not inside an exception handler, and every plain insert would call it. Not built. |
| Discard the rest of a lease after each error | A unique violation in a table with a trigger would leave a gap that one server has not. Not built. |
| **Read `currval` before the return, and discard the rest if that is impossible** | Chosen: `NativeDrawReader`. |

`currval` survives a rollback, but a failed transaction runs no query. So the agent rolls back to the innermost savepoint, or with
`ROLLBACK AND CHAIN`, reads it, and fails again. It discards the lease after an abort, and for a savepoint whose name the server could
have converted or truncated. A successful transaction without client code skips the read: its only unreported draw is that of a row
which `UPDATE` has found deleted, and nothing can observe that value.

`nextval`, a read of `last_value`, `ALTER` and `TRUNCATE` report first too. I had missed the last two, and a lone client got `40001`:
new storage makes the count of reads useless as a proof.

## A gap without concurrency

`RandomSequences` with seed 2 skipped one value. An `INSERT` into a table without a unique key depended on no scope, so it ran on
a replica that lacked an earlier `TRUNCATE`. Certification aborted it, and the retry drew again. Such an `INSERT` now waits for its
table if it draws, like one whose key is drawn. The cost of that wait was not measured.

## Costs

- A lease must exist before the row does. A plain single-row `INSERT` leases one value, and a plain statement with explicit
  ids none. Any other statement leases a spare value and returns it, which is a second log entry. While sessions draw
  concurrently the return fails, and the value is a gap.
- Each fill leaves a dead row in `pg_sequence`, 84 bytes if nothing prunes it.
- The storage is left at the end of the lease. The agent moves it back with the return, because `ALTER ... MAXVALUE` checks it.
- A run that has a native lease takes one more round trip to its backend if it fails, or if its transaction has run a client's code.
- A bigint sequence skips its first value if no bigint precedes it.

## Not changed

A cache of the replica still serves only transactions that began before it was requested, so a short transaction
[waits for a log entry](bugs/sequence-order.md). Native leases work with any policy of the allocator.
