# A read that waited for a migration saw old rows with the new definition

Found by a model that tested apply.

| | |
|---|---|
| Symptom | While a migration replaced a column, a `SELECT` at READ COMMITTED counted all sold seats as free. |
| Cause | Simple statements at that level run at snapshot isolation, where PostgreSQL takes the snapshot before it waits for table locks. |
| Fix | Such a result counts only if no definition that it uses has changed since its snapshot. Otherwise the statement runs again at READ COMMITTED, as it also does before its result streams. A table in which a column name denotes another column also counts as rewritten, so that snapshot isolation does not show the unfilled column either. |
| Cost (reasoned) | A streamed read at READ COMMITTED starts twice, and delays parallel apply while it runs. An older transaction at snapshot isolation that reads a table with a replaced column gets `40001`. |
| Tests | `ReadCommittedTest.readSeesTheRowsOfTheDefinitionThatItUses`, `apply_read_committed_reads_across_migration.py` |
