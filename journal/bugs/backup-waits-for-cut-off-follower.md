# A follower that could not reach the leader stopped all backups

Found by `stall_follower_to_certifiers.py`, one of the scripts that stall each link in turn. It is also the test.

**Symptom.** The connections that one follower had opened to the other certifiers stalled. No backup was stored in 90 s.

**Cause.** The leader still reached that follower, and delegated the backup to it. The follower then waited without a
deadline for the committed version, while its heartbeats kept the leader waiting.

**Fix.** Both calls of a backup to the leader fail while the node has no contact with one. The leader then asks the next follower.
