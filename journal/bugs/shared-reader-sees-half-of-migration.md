# A transaction on a shared backend saw half of a migration

Found by a model that tested the fast paths. A reader had read a table, and a migration then moved the sum of one partition to another
table and dropped that partition. The reader's total was 1,200 instead of 1,300, and it committed. That happened 10 to 89 times in
46,000 transactions. A new column, a split partition and a new unique constraint had the same effect.

**Cause.** A shared transaction holds no lock between its statements, so the applier passed it. `SnapshotImport` accepted a schema change
if the earlier statements repeated their output, which says nothing of the rows and columns that they had not returned.

**Fix.** No output is compared. Once a repeated read has its locks again, no schema change since the snapshot may have held an exclusive lock on
its relations (`ExclusiveLockHistory`). The analysis of a repeated write must still be current. Otherwise the transaction gets `40001`.

The first fix required a current analysis of reads too. A model that retested it showed that `COMMENT`, `GRANT`, `CREATE INDEX` and `CREATE ROLE` then
aborted readers.

**Cost (reasoned).** A global schema change, such as `CREATE FUNCTION`, outdates every analysis. So it aborts the shared writers that are open during its
apply and send another statement.

**Test.** `isolation/test_shared_reader_sees_half_of_migration.py`, `test_comment_aborts_shared_reader.py` and `test_readers_beside_generated_migrations.py`
