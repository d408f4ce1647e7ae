# A truncated table file gave too few rows

Found by a model that retested the checks for corrupt pages.

**Symptom.** A table's file was truncated while its replica was stopped, as by an incomplete copy to another machine.
The replica then counted 0 of 5,000 rows, without an error.

**Cause.** PostgreSQL takes a relation's page count from its file size, so no page is missing and no checksum fails.

**Fix.** After a clean shutdown, `RelationSizes` stores the size of each table and index file. The next start fails if one
has shrunk, and the agent's rule for a failing engine rebuilds the replica. The record holds the checksum of the control
file, so it does not apply to a rebuilt directory, or after any start of the server. A corrupt record is ignored, because it says
nothing about the data.

**Open.** After a crash the sizes are unknown, because `VACUUM` and `TRUNCATE` shrink files at any time. Only `verify` finds
that case (`durability_table_file_truncated_after_crash.py`, an expected failure). Attached servers are not checked.

**Cost (reasoned).** One `stat` for each file at a stop and at a start.

**Test.** `durability_truncated_table_file.py` fails without the fix. `RelationSizesTest` has the cases that must not fail a start.
