# A corrupt writeset segment kept replicas with all data from serving

Found by a model that followed a lead from the tests of durability.

**Symptom.** A bit flipped in the only certifier's last writeset segment. Restarted replicas stayed at "applied version 2
of 2", and the backup that would replace the segment found no replica in service.

**Cause.** A replica verified its history only against the log record of its own version.

**Fix.** If a certifier lacks that record, its reply carries the committed position. That hash verifies a replica at the
same version, and otherwise the next writeset does, whose running hash covers the replica's.

**Not covered.** A replica that lacks a lost version waits for the next base backup.

**Cost.** One field in a message.

**Test.** `suspected_corrupt_segment_blocks_replica_start.py`, which failed before. It now also starts a replica after a
later commit.
