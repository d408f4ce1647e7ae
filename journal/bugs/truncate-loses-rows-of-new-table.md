# A copy and `TRUNCATE` lost the rows of a new table

Found by a model that listed the exemptions from certification.

| | |
|---|---|
| Symptom | After a job's snapshot, another transaction created and filled a table. The job copied no row, truncated the table and committed. |
| Cause | The creating writeset had no access under the new name, so the job's exclusive access found no conflict. |
| Fix | A schema change references the name of each table that it creates. An exclusive access was rejected, because it would abort the older writers of each new partition. `TRUNCATE` also [refuses a table that is newer than its snapshot](alter-of-newer-table.md). |
| Cost | Two more names in the certifier for each new table. |
| Test | `test_truncate_loses_rows_of_new_table.py` |
