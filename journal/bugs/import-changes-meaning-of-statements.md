# An import reordered a child's columns, and dropped custom settings silently

Reproduced by a model that tested the journal's unproven items. An [earlier fix](import-inherited-column-order.md) had only listed the order.

**Symptom.** A positional `INSERT` stored the price as the seat. A user who is no superuser lost the server's custom settings without a line.

**Cause.** `pg_dump` creates a child with `INHERITS`, which puts the inherited columns first. Only `pg_file_settings` lists custom settings.

**Fix.** An event trigger in the staging engine renumbers the child's columns directly after its `CREATE TABLE`. Only its own defaults and
constraints refer to them then; after the restore, the trees of views and routines would too. It deletes and inserts the catalog rows in one
statement: an update in place violates their unique indexes. The refusal of such a table's row type is gone. The check says that custom settings are
left out if the user cannot read them, which no query can remedy.

A model that retested this swapped the columns again with `quote_all_identifiers = on`, which changed the name by which the trigger found a
table. It now uses unquoted names, and the import compares the resulting orders with the source's.

**Tests.** `test_import_swaps_fields_with_quoted_identifiers.py`, `test_import_changes_meaning_of_statements.py`, `test_import_swaps_composite_fields.py`.
