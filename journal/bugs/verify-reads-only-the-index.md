# `verify` hashed the index, and a wrong majority deleted the intact replica

Found by a model that tested the operator's tools; another one followed the lead to the loss.

**Symptom.** One heap page of a vacuumed join table above 8 MB was zeroed. That replica counted 249,852 of 250,000 rows, and `verify`
printed "3 replicas are identical". A base backup stored it as compared. An empty replica copied it, and after an `ADD COLUMN` the two
outvoted the only intact replica, whose rebuild deleted its data.

**Cause.** Key ranges are read in key order with `enable_seqscan = off`. If the index has all columns, that is an index-only scan. The
second phase looks only for heap rows that the index lacks. And a rebuild trusted the majority that had ordered it.

**Fix.** `ScanStep` turns index-only scans off. Only the search for a range's end may use one: it is serial, and a wrong end changes
the hash of a range without hiding a row. An outvoted replica sets its data aside, as one with another history does.

| when to delete the old data | outcome |
|---|---|
| When the copy has passed its comparison, as before | The same majority confirms it. |
| After the next successful `verify` | The same again. That was the last step of the loss above. |
| After a replay of the backup and the log agrees | Independent only if the backup is older than the damage, and hours at 300 GB. Not built. |
| **When the operator does** | Only someone who knows the application can tell which rows are right. |

**Cost.** Not measured: a comparison of such a table now reads its heap twice. An outvoted replica needs room for both copies. Without
it the rebuild waits, and `status` names the missing space.

**Tests.** `test_verify_reads_only_the_index.py`, `test_rebuilt_copy_outvotes_intact_replica.py`.
