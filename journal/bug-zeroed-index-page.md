# A replica with a zeroed index page kept serving

Found by a model that tested durability.

**Symptom.** Each query that read the page got XX002, and the replica was never rebuilt.

**Cause.** A page of zeros passes the checksum, and only a failed checksum counted as corruption.

**Fix.** XX002 from the page checks of B-tree, hash and GiST indexes counts too: the query gets 40001, and the replica is rebuilt.
The routine's name in the error excludes `RAISE`. XX001 for a short read still does not count, because an index function
that reads its own table during the build can cause it. GIN, SP-GiST and BRIN have no such check: a query that reads a zeroed
GIN root page never ends, and ignores `statement_timeout` (`durability_zeroed_gin_page.py`, an expected failure). A fix needs
`IndexLinks` to read every such index in the background, and was not attempted.

**Tests.** `durability_zeroed_index_page.py`, `EngineFailureTest.reportsAZeroedIndexPageButNoRaisedError`.
