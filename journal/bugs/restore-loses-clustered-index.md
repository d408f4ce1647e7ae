# The index that CLUSTER chose was not in the log

**Status.** This page describes format 4. [Object ids from the log](../object-ids.md) has replaced its design, and lists what is still open.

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

**Third fix.** `CLUSTER ... USING` on a partitioned table marks the leaf partitions' indexes, and the log got none of those marks.
The hidden DDL and the check now cover each leaf. `operator_verify_ignores_clustered_index.py` failed before, and
`PostgresCornerCasesTest.logsTheIndexesThatClusterChoosesForPartitions` has nested partitions and the refusal.

**Open.** A model that tested upgrades found that `verify` accepts replicas whose choice differs because of an old log
(`operator_verify_ignores_old_clustered_index.py`, an expected failure). Adding `indisclustered` to the checksum was built, and undone in
cba48a52, because the partitions' marks then failed base backups. It stays out: those old differences would still fail them, and outside a
transaction block `CLUSTER` commits its mark before the hidden DDL, so intact replicas differ for that time at one version.

A model that retested the third fix found two more forms, which had no attempt for lack of time. A name with `UESCAPE` logs no mark, which
is a regression (`sql_cluster_uescape_loses_mark.py`). No partition's mark is logged if the owner lacks `USAGE` on one partition's schema
(`sql_cluster_inaccessible_schema_loses_marks.py`). Both are expected failures.
