# A corrupt writeset segment kept replicas with all data from serving

Found by a model that followed a lead from the tests of durability.

**Symptom.** A bit flipped in the only certifier's last writeset segment. Restarted replicas stayed at "applied version 2
of 2", and the backup that would replace the segment found no replica in service.

**Cause.** A replica verified its history only against the log record of its own version.

**Fix.** If a certifier lacks that record, its reply carries the committed position. That hash verifies a replica at the
same version, and otherwise the next writeset does, whose running hash covers the replica's.

A model that retested this fix found a circular wait with two replicas: one that lacked a lost version waited for the
next base backup, which needs both. The replay of a rebuild ended there too. Now, once every certifier has reported
the version as missing five times, the replica leaves service. If a peer serves, it is rebuilt from a source that
includes the version. Otherwise it keeps its data.

**Not covered.** The only peer is copied without a comparison. While a certifier is down, the replica waits for it.

**Cost.** One field in a message.

**Test.** `suspected_corrupt_segment_blocks_replica_start.py`, which failed before. It now also starts a replica after a
later commit. `durability_lagging_replica_waits_for_corrupt_segment.py` and
`durability_rebuild_waits_for_corrupt_segment.py` show the circular wait, and `SourceSelectorTest` has the sources.
