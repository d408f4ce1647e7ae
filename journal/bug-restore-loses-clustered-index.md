# The index that CLUSTER chose was not in the log

Found by a model that tested the operator's tools.

**Symptom.** After a restore, `CLUSTER seats` got 42704.

**Cause.** `CLUSTER ... USING` changes `pg_index`, and bypasses the log.

**Fix.** The dispatcher follows it with a hidden `ALTER TABLE ... CLUSTER ON` (`ClusteredIndex`).

**Second fix.** A read-only transaction, or a role with only `MAINTAIN`, cannot run that DDL, so its choice was still lost.
A hidden check now precedes the statement, because one outside a transaction block commits at once. It gives `0A000` if
such a session names another index than the stored one.

**Cost.** The statement is now also a schema change.

**Tests.** `operator_restore_loses_clustered_index.py` and `operator_replay_loses_read_only_cluster.py`.
`PostgresCornerCasesTest` checks that the other forms still work.

**Open.** A model that tested upgrades found that `verify` accepts replicas whose choice differs because of an old log. Adding
`indisclustered` to the checksum showed that `CLUSTER ... USING` on a partitioned table also marks the partitions only on the replicas that run it.
That change was undone, because the difference then failed base backups. `operator_verify_ignores_clustered_index.py` is an expected failure.
