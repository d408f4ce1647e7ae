# A single certifier dropped a corrupt last batch

It was a known issue. A model that tested durability reproduced it.

**Symptom.** After a power loss and a bit flip in the last Raft entry, the only certifier started without an error. An
acknowledged row was gone, and its version was reused.

**Cause.** An invalid entry counts as corrupt only if a later header covers it, and otherwise as a torn write. With
peers, the restart rule treats that like any old disk.

**Fix.** The only certifier fsyncs its last index to `raft/synced-index` before it acknowledges a batch. A shorter log is
corrupt, so the node reports it and serves nothing, as for any other entry. A comparison with the writeset log would be
free, but that log is synced later, and so proves nothing about the last commits before a power loss.

**Cost (reasoned).** Two fsyncs for each batch instead of one, only in clusters with one certifier.

**Test.** `durability_k3_corrupt_last_batch.py`, which failed before.
