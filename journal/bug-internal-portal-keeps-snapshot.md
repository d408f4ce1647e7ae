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

## Open: the client's portal

That test first used the extended protocol. It passed on a loaded machine, and failed on a quiet one because of a second bug, which
c1b740d has too. Probably the `RETURNING` that the agent adds to an analyzed write makes the client's open portal keep a snapshot.
The test now uses the simple protocol, as the script does, and `history_idle_writer_blocks_concurrent_index.py` shows the other case as an
expected failure. No fix has been tried, and nobody else has checked this split yet.
