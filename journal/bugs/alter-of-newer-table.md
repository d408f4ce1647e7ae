# DDL on a table that was newer than the snapshot got an internal error

Found by a model that listed the exemptions from certification.

| | |
|---|---|
| Symptom | `42710` about a capture trigger, or `21000` after another client's `ATTACH PARTITION`. |
| Cause | The capture reads the catalogs with the snapshot, which shows only the transaction's own rows of a new table, and two rows of a rewritten partition whose link it lacks. |
| Fix | `check_relation_versions` gives `40001` if the snapshot lacks the table's system columns, and also gets the rewritten tables. |
| Cost | One server commits such DDL. Here it needs a retry, as does `TRUNCATE` of such a table. |
| Test | `test_alter_of_newer_table_gets_internal_error.py` |
