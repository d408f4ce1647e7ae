# CREATE INDEX CONCURRENTLY waited for an idle transaction at READ COMMITTED

A regression that was never released. Found by a model that read a CI run, in which
`history_ddl_during_concurrent_index_blocks_writers.py` timed out.

## Cause

The agent closed its internal portal only before the next use, and an open portal keeps its snapshot. Since every writer at
`READ COMMITTED` runs an internal query to start its WAL tracking, an idle one had a `backend_xmin`, on any table.

## Fix, cost and test

`writeInternalStatement` closes the portal after its execution too. That is one more protocol message for each internal
statement, without a round trip; it was not measured alone. The script hung in three of three runs before the fix, and
ends after it. `ConcurrentIndexTest.waitsForNoIdleTransactionAtReadCommitted` has the same steps.

## The client's portal

c1b740d has a second cause: the `RETURNING` that the agent adds to an analyzed write makes the client's completed portal keep
a snapshot. At `READ COMMITTED`, `OperationWriter` now replaces that portal with an empty one. That costs two protocol messages
without a round trip, and was not measured. The test above covers both protocols, and
`history_idle_writer_blocks_concurrent_index.py` fails without this fix.
