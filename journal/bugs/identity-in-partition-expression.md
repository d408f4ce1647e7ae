# Valid inserts failed if a partition key was an expression of an identity column

[Native leases](../native-leases.md) have since replaced the mechanism on this page, and closed its open cases.

Found by a model that tested clients.

**Symptom.** With `PARTITION BY LIST ((id % 2))` and one rolled-back draw, every `INSERT` got `23514`.

**Cause.** A row is routed by its native value. `fit_partition` skipped key expressions, which must not run as the
superuser, so the shared value violated the partition's constraint. Each failure advanced both values equally.

**Fix.** Such a key is treated like a hash key. `align_hash_key` moves the storage to the shared counter before the
statement. If the values still differ, `fit_partition` reads and evaluates the constraint as the table's owner, and tries
up to 100 values before it raises `40001`.

**Still open.** The evaluation has neither the client's `search_path` nor its rights. If a key's function needs them,
the row keeps its first shared value, and can get `23514` after another draw during the statement. The same holds if the
identity column is a plain key column and only other columns are in key expressions. With a range key, no concurrency is
needed: after three rolled-back draws on another replica, three inserts at a partition's bound failed. A `serial` column
works. The expected failure `sql_partitioned_identity_differs.py` shows both cases; missing rights were not tried.

**Cost.** One request to the certifier for each statement, and gaps: four sessions on two replicas inserted 320 rows
with the key `id % 4`, without an error, and used the values up to 1164.

**Tests.** `SequenceStorageTest.routesRowsByAnExpressionOfAnIdentityColumn` and
`skipsSharedValuesThatAKeyExpressionRoutesElsewhere` fail without the fix. `AgentIsolationTest` checks the rights with
the schema `partition_identity`.
