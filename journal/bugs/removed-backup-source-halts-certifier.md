# A certifier halted at every start after its backup's source was removed

Found by a model that tested durability.

**Symptom.** A certifier restarted with an incomplete base backup, whose replica had been removed. It halted with
`NullPointerException: unknown node` after each start.

**Cause.** It connected to the id in the image's `source` file, and the transport threw on the event loop for an id that the
configuration lacks.

**Fix.** The transport treats such a node as unreachable, and connects once it is configured. That covers every id that comes from
a file or from a peer. The backup is resumed only from a configured replica, so a new one starts without a wait.

**Cost.** None. **Tests.** `test_removed_backup_source_halts_certifier.py`, `NettyTransportTest.connectsToAnUnknownNodeOnceItIsConfigured`.
