# An outdated visibility map showed a sold seat as free

Found by a model that tested the operator's tools.

**Symptom.** One replica's disk lost the write of a page of a visibility map. After a compared base backup of it and a restore, an
index-only scan returned a sold seat on every replica. `verify` exited with 0.

**Cause.** The old page has a valid checksum, and nothing compared it with the heap. The heap page lacks `PD_ALL_VISIBLE`, so no later write
clears the bit.

**Fix.** A restored backup empties its maps, as it rebuilds its indexes. That also covers older backups, and a page that was right in the
source's buffers. Each step of a comparison checks the bits of the pages that it has just read, and empties a map that contradicts one. A
different checksum would have rebuilt the replica for a fault that one call repairs, and stopped the backups of two replicas.

**Cost.** Not measured: one more buffer lookup for each page of a comparison. After a restore, index-only scans read the heap until the next `VACUUM`.
A copy of a peer can have the wrong map until its own next comparison. Replicas need the contrib module `pg_visibility`.

**Test.** `test_backup_stores_outdated_visibility_map.py`.
