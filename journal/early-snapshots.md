# Early snapshots and moves

## Problem

The first statement after `BEGIN` waited until a replica had applied every commit, because the later
statements were unknown. Table versions alone could not help: the on-sale writes `seats`, `orders` and
`payments` all the time, and an `INSERT` depended on its table and on every related one.

## The rule

A transaction with snapshot S and barrier B runs a statement only if the rows that it depends on did
not change after S, up to B. It then reads the state at B, so the promises need no new argument.
Predictions only choose S. If the check fails, the transaction moves by a replay.

| question | chosen | rejected, on paper |
|---|---|---|
| The versions to check against | The last 128 barriers, of which a transaction keeps those between S and B. | The version vector moves on. A refund after B would make `order_receipt` move, find another status and abort. Its shared slots also fill up while a client thinks. |
| A later `INSERT` | The scopes of its unique values and parent rows, from its literals and parameters. | Running it blindly and moving after an error or an abort. A duplicate of an acknowledged row would first succeed and then get 40001 at `COMMIT`, instead of 23505. |
| The same | | Holding the `INSERT` until the replica has B, because PostgreSQL's unique check ignores the snapshot. It is exact, but still waits for everything. |
| An autocommit `INSERT` with unknown values | Blindly. The client sees nothing before certification, and an error is retried. | Waiting for the table, which an identity column would always need. |
| Where to replay | On the same replica, unless hedging finds it slow. | Any fresh replica may return the same rows in another order. |

## Avoiding new aborts

A replay cannot get exactly B, only a later snapshot. So a move fails if a concurrent commit has changed
an earlier result, even in a transaction that only reads. That risk cannot be removed, only made rare:

- The snapshot is early only while a replay would give the same results on unchanged rows. Before `now()`,
  a sequence, a row lock, a savepoint or a revealed id, the transaction moves. A result that is too large
  for the history is discarded before the client sees it, and computed again after the move.
- Once the client has seen rows, a shape does not wait for a real move. It suffices that a scope would have
  been stale on the oldest allowed snapshot. `order_receipt` stays early, because an order and its payments
  change together.
- After only writes, a move fails only if their own scopes were changed, so one in eight may move.
- Row locks change no scope but conflict in certification. An abort by a version up to B moves too.

So transactions with `RETURNING id` of an identity column, `now()` or savepoints gain nothing. Repeating the
time and the sequence values in a replay would change that, and was not built.

## Measurements

Three PostgreSQL replicas, scale 20, 1,500 transactions per second for 20 s, on a shared machine with a load
average of 35 to 70. "Held back" counts interactive transactions whose replica had not yet reported
their required version, so it is an upper bound of those that waited.

| early snapshots | constraint scopes | held back | moves | p99 of `pay`, ms |
|---|---|---|---|---|
| no | no | 66%; 61%; 60% | | 44; 24; 58 |
| yes | no | 24% | 0 of 3,871 | 59 |
| yes | yes | 1.9%; 2.4%; 2.2% | 3 of 11,244 | 71; 39; 67 |

The p99 was worse in all three pairs, but the machine's load changed between the runs. So two dispatchers
with different settings then ran at the same time, at 1,200 per second each, with execution during the barrier:

| | held back | `pay` p50/p99, ms | `refund` p50/p99, ms |
|---|---|---|---|
| Neither | 76% | 11.5/29; 9.6/31 | 11.1/33; 9.2/27 |
| Both | 2.0% | 11.4/34; 8.7/26 | 11.4/32; 8.4/26 |

A first run overloaded both cold dispatchers, with a p99 of 2.0 s for neither and 2.7 s for both. On one machine at this
rate the apply lag is short, and no gain in latency stands out from the noise. No move failed in any on-sale run.

The history checker, whose keys are hot, found no anomaly in 23,808 transactions with a restart of a replica.
Of 7,710 interactive ones, 2 moved and 1 of those failed. The simulation moves 2% of its interactive transactions.

## Wrong guesses

- I expected about 5% of refunds to move, from the Zipf distribution at 60,000 per second. At this rate and
  lag it was under 0.1%, which says little about the peak.
- I took a scoped `UPDATE` for independent of other tables. `UPDATE orders` still waited for `payments`,
  which references it.

## Insertions that draw a value

An autocommit insertion that skips its wait runs again after an error. With a `serial` column it then drew twice,
and the comparison with one server found the gap. Such an insertion now waits.
