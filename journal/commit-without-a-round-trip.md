# COMMIT without a round trip to the replica

## Problem

`COMMIT` of an interactive transaction asked the replica for the writeset, and then the certifier. With
capture through `RETURNING` the agent already had every row, so the first round trip only fetched them.
`BEGIN` and the `COMMIT` of a transaction that has only read were already answered by the dispatcher.

## Design

A run's outcome can carry a *preview*: what a finish would return. At `COMMIT` the dispatcher submits
it and sends `Abort` at the same time, so the rollback starts a certifier round trip before the writeset
can reach the applier. There is no preview with capture triggers, deferrable triggers anywhere in the
database, opaque statements, session effects, retained locks, or a check that needs a query.

The replica can abort the attempt after its last statement, for the applier or a schema change. That
needs no new rule: it equals a finish whose writeset was slow to arrive, and certification judges it.
Only timeouts would be missed, so a preview is used for 50 ms. Sequence bounds are part of it.

| way to bound the cost | verdict |
|---|---|
| Increments, merged by the dispatcher | Not built. Netting out changes needs the engine's catalog. |
| A size limit alone | Quadratic below the limit, and wasted on every statement but the last. |
| **Predict the last statement, and limit size and total work** | Chosen. |

A shape loses its preview after 16 consecutive runs that another statement followed. A preview has at
most 24 KB, which is less than the memory budget counts. All previews of a transaction together have at
most four times the size of the latest, plus 16 KB.

An aborted attempt that has only read now leaves its `ROLLBACK` to the backend's next borrower.

## Result

It removes one round trip between machines. On one machine no gain was visible: see `pgbench -N` in
[the cost of interactive transactions](interactive-transaction-cost.md), which compares whole builds.
`postgres.preview_finish` turns it off.

`lazyrep check` ran for 30 s with 37,387 commits while the preferred replica was killed, and found no
anomaly in the history. The simulation's engine gives a preview to half of its runs.
