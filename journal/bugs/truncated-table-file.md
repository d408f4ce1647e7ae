# A truncated table file gave too few rows

Found by a model that retested the checks for corrupt pages.

**Symptom.** A table's file was truncated while its replica was stopped, as by an incomplete copy to another machine.
The replica then counted 0 of 5,000 rows, without an error.

**Cause.** PostgreSQL takes a relation's page count from its file size, so no page is missing and no checksum fails.

**Fix.** After a clean shutdown, `RelationSizes` stores the size of each table and index file. The next start fails if one
has shrunk, and the agent's rule for a failing engine rebuilds the replica. The record holds the checksum of the control
file, so it does not apply to a rebuilt directory, or after any start of the server. A corrupt record is ignored, because it says
nothing about the data.

**Cost (reasoned).** One `stat` for each file at a stop and at a start.

**Test.** `durability_truncated_table_file.py` fails without the fix. `RelationSizesTest` has the cases that must not fail a start.

## After a crash

The [page inventory](../page-inventory.md) has replaced the check that this section describes, and closed its gaps.

No record applies then, because `VACUUM` shrinks files at any time. But it first removes the index entries of those pages. So
`TruncationCheck` reads the files of each table's smallest valid B-tree, and fails the start if an entry refers to a missing page.
A page of zeros beyond the size before recovery counts as missing, because replaying a later write extends the file again.
Autovacuum already runs, so the server's buffers must confirm a suspect. A stop records no sizes until the check has passed.

| alternative, not built | why not |
|---|---|
| Compare with `relpages` | It is 0 until the first `VACUUM` or `ANALYZE`, and too high after a crash directly behind a truncation. |
| Record the sizes periodically | It misses the newest pages, and takes a `VACUUM` for a fault. |
| Rebuild after every crash | No source remains if all replicas crash. |

**Cost (reasoned).** A start after a crash, an engine failure, a rebuild or a restore reads one index of each table.

**Tests.** `durability_table_file_truncated_after_crash.py`, formerly an expected failure, and `TruncatedTableTest`.

**Gaps.** The check covered neither attached servers nor rows that are in no B-tree.

A model that retested the check found two gaps, which are fixed. It accepted a partial page, and the
engine's second start trusted a file that the first recovery had extended (`durability_truncation_check_gaps.py`). The earlier
sizes were first kept only in memory, and after a restart of the node before its rebuild the replica counted 45 of 5,000 rows.
They are now stored in `unconfirmed-relation-sizes` before recovery, until the check passes. That costs one synced write at such a start. An
older release ignores the file, and an outdated or corrupt one only makes the check read more pages. The script's third case fails without it.
