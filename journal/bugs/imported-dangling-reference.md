# One imported `regclass` value of a dropped table prevented every `DROP`

Found by a model that tested the import. The source had an audit table whose `regclass` column named a dropped
table. The import succeeded, and `DROP TABLE` of an unrelated table then gave `0A000`.

**Cause.** A cluster stores no `reg*` or `aclitem` value that names no object, because its number can name another
object on some replica. Each `DROP` checks that. The import loaded rows without the check that clients' rows get.

**Fix.** The import runs that check on its copy. It fails with the name of the table, before the cluster has any data.

**What remains.** `import --check` reads no rows, so it does not report such a value.

**Streamed rows** of an online import were not checked at first. Now the cutover checks the copy before it closes the
source, and afterwards only the tables that have received such a value since. The import stops, and resumes once the
source's row is corrected. A value that the source has removed by then is no obstacle.

**Cost.** Reasoned: one more scan of each table with such a column.

**Tests.** `suspected_imported_dangling_regclass_blocks_drop.py` and `adoption_streamed_dangling_regclass_blocks_drop.py`.
