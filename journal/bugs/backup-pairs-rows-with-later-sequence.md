# A backup paired old rows with a sequence that was set back later

Found by a model that followed a lead from the tests of the operator's tools.

**Symptom.** A client deleted a table's rows and ran `setval(..., 1)` while `backup` copied the log. The restored table had the old
rows, and its sequence repeated their ids.

**Cause.** The counters are read after the log, so that they cover every copied draw. That assumes that they only rise.

**Fix.** `backup` also reads them before it chooses its last version. A sequence whose epoch differs between the two reads continues
after the furthest value that it has had, as for a restore of an earlier version. The next `backup` clears that flag.

**Cost.** One more command for each backup, and a gap in such a sequence. **Test.** `test_backup_pairs_rows_with_later_sequence.py`.
