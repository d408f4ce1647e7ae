# A certifier that returned to its former disk elected a leader without a commit

It was a documented assumption. A model that tested durability reproduced it.

**Symptom.** A certifier moved to another machine, acknowledged a commit, and returned within 30 s. With a lagging peer
it formed a quorum, and a sold seat was free.

**Cause.** The old disk matched the old shared-memory record, and only the record's age limited the trust in it.

**Fix.** [Generations](../restart-rule.md#an-old-disk-with-its-old-record) replace the expiry.

At first, a node did not start JRaft until its peers had confirmed the record.
`CertifierClusterTest.fetchesBackupWithoutLeader` then failed, because the node never loaded its snapshot. JRaft now
starts at once, and exchanges no request before the confirmation.

**Cost (reasoned).** A restarted process waits for one reply from f peers, which it needs for a quorum anyway. A reboot
takes three more round trips, and one file write on each node. There are two new messages and the file `raft/generations`.
Records of earlier releases are ignored, so the first start after the upgrade counts as a reboot.

**Tests.** `RestartRuleTest.keepsRaftSafeAndLiveWhileNodesMove`, `GenerationRuleTest`, and `SharedMemoryRecordTest`, which no
longer waits for an expiry. `durability_k1_return_to_former_disk.py` failed before the fix.
