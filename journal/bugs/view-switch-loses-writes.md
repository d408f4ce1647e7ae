# A write through a view landed in its former table

Found by a model that tested migrations.

| | |
|---|---|
| Symptom | A migration replaced a view and copied its table. A concurrent insertion through the view was acknowledged, and went into the old table. |
| Cause | A view had no lock name, so it was not leased, closed or certified. |
| Fix | A client's view has a name like a table, in analyses, footprints, leases and writesets. DDL of a view leases it, and not its tables. If a migration queries a table and takes it out of a view, the view must be unchanged since the snapshot. A testing model broke my first version, in which any new view kept the table. |
| Cost | DDL of a view waits for its writers or aborts them, like that of a table. |
| Test | `test_view_switch_loses_writes.py`, `test_second_view_hides_switch.py`, `test_ddl_keeps_rows_of_awaited_writer.py` |
