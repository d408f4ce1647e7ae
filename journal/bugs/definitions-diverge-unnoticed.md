# Definitions diverged after a missed REINDEX, and verify compared none

Found by a model that tested apply.

**Symptom.** A column had two unique indexes, and one replica missed a `REINDEX CONCURRENTLY`. A later foreign key then
depended on a different index on each replica, and `verify` exited with 0.

**Cause.** PostgreSQL takes the matching index with the lowest OID, and replicas repeated only the statement's text.
Checksums covered only rows.

**Fix.** If another unique index could match, the origin records its choice, and each replica sets it. Comparisons also
cover the columns, constraints, indexes, owner, privileges and policies of each table, view and sequence. Indexes are
described from the snapshot's catalog rows, because `pg_get_indexdef` would see a running `REINDEX CONCURRENTLY`.
Temporary objects and pending indexes are omitted.

A model that retested this fix found that `LIKE ... INCLUDING INDEXES` names its copies in OID order too, as partitions
do. If generated names collide, the origin now records each name's definition, and replicas rename their indexes.

**Not covered.** Functions, triggers, the queries of views, types, schemas and roles are not compared, nor are the
contents of indexes, or any definition of the embedded engine.

**Cost (reasoned).** One catalog query for each relation in a comparison, and one for each statement with `REFERENCES`.
One more for each table that a statement creates or alters.

**Tests.** `changedDefinitionChangesTheChecksums`, `localObjectsChangeNoChecksum` and
`foreignKeyUsesTheSameIndexAfterALocalReindex` in `ChecksumSnapshotTest`. `apply_reindex_order_diverges.py` failed before,
and so did `copiedIndexesHaveTheSameNamesAfterALocalReindex`.
