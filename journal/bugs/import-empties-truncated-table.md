# An import copied a reloaded table as empty

Found by a model that tested the journal's unproven items.

**Symptom.** `TRUNCATE; INSERT` committed in the source as `pg_dump` started. The import printed "equal ... 0 rows", and exited with 0.

**Cause.** An older snapshot finds the new file empty, in the dump and in the comparison. The files of small tables were compared with the
snapshot's before `pg_dump` had its locks.

**Fix.** After the dump, a new session checks that every table's name still leads to the snapshot's relation and file. Locking all tables
from the snapshot on would let the import succeed, but would block the source's `TRUNCATE`, and the queries behind it, for hours. The cost
is one query, and a repeated import after such a change.

A model that retested this replaced a column instead, which keeps the file, and got NULL in every row. The check, also that of a piped table, now covers
the names of the columns.

**Tests.** `test_import_empties_truncated_table.py`, `test_import_empties_replaced_column.py`.
