# CLUSTER ... USING got 0A000 in a transaction that wrote a temporary table

Found by a model that tested backups.

**Cause.** `ClusteredIndex` ran its `ALTER TABLE` also if the index was already marked.

**Fix.** Inside a transaction, it runs only if the `pg_index` row of a marked index is no older than the transaction.

**Not covered.** Naming another index is a schema change, and still gets 0A000 in such a transaction.

**Test.** `operator_cluster_with_temporary_table_fails.py`.
