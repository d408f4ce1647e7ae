# An open writer of a table without a key corrupted a new subscriber

Found by a model that tested connectors.

| | |
|---|---|
| Symptom | A transaction updated and deleted rows of a table without a replica identity, and committed after a publication and its subscription were created. The subscriber kept the deleted row, and had the updated one twice. |
| Cause | The server refuses such writes only once the table is published, and nothing aborted the older writer. The stream cannot name its old rows, and sent only the new ones. |
| Fix | A schema change aborts the older writers of each table without a replica identity that it adds to a publication. |
| Cost | That includes writers which have only inserted, and those of the table's other partitions. |
| Test | `test_open_update_duplicates_row_in_subscriber.py` |
