# A replica with a zeroed page or a shrunken file serves too few rows

A suspicion from an earlier review, which a model reproduced in three ways. The replica counted 4,968 or 4,324 of 5,000 rows, and once sold a seat again.

**Cause.** A page of zeros passes PostgreSQL's checksum, and a scan ends at the file's current size. So the server reports no error.

| damage | state |
|---|---|
| A file shrinks in a crash that also corrupts the page inventory. | **Fixed.** `TruncationCheck` skipped such an inventory. It now fails the start, so the replica is rebuilt. |
| A page in the middle of a file is zeroed. | **Open.** Only a read of every page before the replica serves would find it in time. That takes minutes for 300 GB, at each start, and misses later damage. |
| A file shrinks while the server runs. | **Open.** Each query would have to compare the sizes of its files with the inventory and with the truncations of `VACUUM`. |

Neither of the last two was built. A scan in the background would shorten the exposure as `verify` does, but would not prevent the wrong answer.

**Cost (reasoned).** A replica whose only damage is a corrupt inventory is rebuilt. If nothing can rebuild it, it stays out of service until an operator
deletes that file, which its error names.

**Test.** `recovery/test_damaged_replica_serves_wrong_rows.py`, in which the open cases are known issues.
