# READ COMMITTED statements and deferred checks ran on a stale replica

Found by a model that tested isolation.

| | |
|---|---|
| Symptom | On a lagging replica, a query saw a sold seat as free if `SET LOCAL search_path` preceded `SET TRANSACTION`. A constraint trigger under `SET CONSTRAINTS` missed an acknowledged row, and a deferred foreign key gave a false `23503` at `COMMIT`. |
| Cause | A later statement waited only for the tables of its analysis, unless a flag said that names had changed. The flag was kept only at READ COMMITTED. `SET CONSTRAINTS` had no barrier, and `COMMIT` had one only with that flag. |
| Fix | Every later batch has a barrier and waits for all tables. The exceptions are `COPY` data and commands that can run neither a query nor a trigger. The flag is deleted, and so is `StatementSpeculation`, which ran later statements during their barrier: with all tables required, it would nearly always fail under load. |
| Correction | A model that retested this found that a query of an unchanged table waited for the apply of others, and got `57P03`. `StatementFreshness` now lets a plain read wait only for its own tables, if all earlier statements, at any level, had known tables and the schema is unchanged. The `COMMIT` of such reads waits for no table. Writes still wait for all, as their `COMMIT` would. The test is `queryOfAnUnchangedTableWaitsForNoApply`. |
| Cost (reasoned) | Each other later statement, and the `COMMIT` of an update, waits for a round trip to the certifiers and for the replica's whole backlog, while the transaction holds its locks. |
| Cost (measured) | pgbench TPC-B at READ COMMITTED, with scale 4 and 8 clients, made 448 to 553 transactions per second at c1b740d, and 165 to 227 with this fix, [WAL tracking](row-lock-without-conflict-key.md) and the other fixes since. Those are three alternating runs of 12 s after a warm-up, on 4 cores of a machine with a load average of about 80. None failed. |
| Tests | `ReadCommittedTest` (five cases with `IsFresh` in their names, which failed before the fix), and `HomeReplicaTest.aLaterBatchAtReadCommittedWaitsForAllTables`, which replaces the test of the deleted speculation. |
