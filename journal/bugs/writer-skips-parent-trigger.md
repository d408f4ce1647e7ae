# A writer skipped a new trigger or policy of a partitioned table

Found by a model that tested migrations.

| | |
|---|---|
| Symptom | On a lagging replica, an insertion committed without a statement trigger or a policy whose creation had been acknowledged. |
| Cause | DDL takes only the names of the members that it locks, and this DDL locks none. |
| Fix | If the catalogs show that a parent's own columns, triggers, rules, policies or options have changed, the DDL takes the root's name. That includes intermediate tables and inheritance. My first version took any new row of `pg_class` for a change. But giving an index its id rewrites that row, so `CREATE INDEX ON ONLY` aborted the loads of `PartitionLoadTest`. |
| Cost | Such DDL also aborts the open writers that name a partition directly. |
| Test | `test_writer_skips_new_partition_root_trigger.py` |
