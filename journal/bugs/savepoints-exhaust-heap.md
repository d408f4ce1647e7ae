# One session's savepoints exhausted the dispatcher's heap

Found by a model that tested the import. A savepoint before each of 9,000 `LISTEN` commands ended the dispatcher with
OutOfMemoryError.

**Cause.** Each savepoint retained a copy of the set of channels, and the memory budget counted neither.

**Fix.** `ChannelSet` is the committed set and a linked list of changes. Channels and savepoints count towards the
session's reservation at each ReadyForQuery. No attempt failed.

**Cost** (reasoned, not measured). None.

**Tests.** `guards_savepoints_exhaust_dispatcher_heap.py`.
