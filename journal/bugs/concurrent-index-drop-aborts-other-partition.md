# `DROP INDEX CONCURRENTLY` on one partition aborted the writer of another

Found by a model that retested the fixes for partition loads.

**Symptom.** A transaction that had written one partition and stayed open during the drop got `40001` at its commit.
So did the writer of a sibling in an inheritance tree.

**Cause.** `await_transactions` waited only 1 s for a transaction without a lock on the index's table, but the commit conflicts
with the older writers of the whole tree.

**Fix.** It also waits for the holders of `ROW SHARE` and `ROW EXCLUSIVE` on every member of the tree. The readers of other members
conflict with nothing, and keep the limit of 1 s.

**Cost (reasoned).** A concurrent build or drop waits for a long writer of another member, which it need not on one server.

**Test.** `PartitionLoadTest.concurrentIndexDropWaitsForWriterOfSibling`.
