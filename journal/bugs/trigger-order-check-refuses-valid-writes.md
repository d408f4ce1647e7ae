# Valid writes around a routine's DDL got 0A000

**Found** by two models that tested the [fix for a routine's lost update](routine-update-lost.md). A trigger that refreshed a
materialized view, or a migration function under an `INSERT`, made the transaction's later writes fail.

**Cause.** The check guessed from row images and from the words of the DDL whether a row was captured after its own replacement.
An equal row of a later statement looked the same, and so did any row after DDL that can change images.

**Failed attempt.** A narrower form of that guess made one script pass, but not an equivalent Java test.

**Fix.** The capture triggers record the `ctid` of the old and the new row version. `check_capture_order` (extract.sql) refuses a
transaction exactly if the creation of a version is captured in a later step than its replacement. It reads no image and no SQL
text, and serves large transactions too. The Java checks are deleted, with their limit of two million replaced rows.

**Cost (reasoned).** 12 bytes for each row that a trigger captures. A transaction that changes the schema and updates rows
sorts their events once more. No format changes.

**Tests.** `TriggerOrderTest`, `apply_partition_trigger_refuses_second_write.py`, `apply_refresh_trigger_refuses_restored_row.py`
and `apply_logged_migration_function_refused.py`.
