# A replica with a zeroed index page kept serving

Found by a model that tested durability.

**Symptom.** Each query that read the page got XX002, and the replica was never rebuilt.

**Cause.** A page of zeros passes the checksum, and only a failed checksum counted as corruption.

**Fix.** XX002 from the page checks of B-tree, hash and GiST indexes counts too: the query gets 40001, and the replica is rebuilt.
The routine's name in the error excludes `RAISE`. XX001 for a short read still does not count, because an index function
that reads its own table during the build can cause it. GIN, SP-GiST and BRIN have no such check: a query that reads a zeroed
GIN root page never ends, and ignores `statement_timeout`.

For those, `IndexScrubber` runs the backup's check of zero pages at each start, and in the background. A finding restarts the server, and the
next start runs `REINDEX`. A rebuild of the replica was not chosen: it copies all data for one index, and needs a peer. The start waits up to
5 s for the first scan, so only a query on large indexes, or on a page that is lost while the server runs, can hang until the scan reaches it
(`test_zeroed_gin_page.py`).

**Tests.** `durability_zeroed_index_page.py`, `EngineFailureTest.reportsAZeroedIndexPageButNoRaisedError`.
