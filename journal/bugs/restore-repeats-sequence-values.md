# Sequences started again after a restore to before a DROP

Found by a model that tested the operator's tools.

**Symptom.** After `DROP SCHEMA`, `backup` and `restore --version`, 76 of 1,100 sequences returned 1 again.

**Cause.** The certifiers kept the last 1,024 dropped counters, whatever versions the log could still restore.

**Fix.** A dropped counter also stays until the base backup is past its drop. 8,192 waiting counters make a base backup
due. The log can reach further back than that backup, so `backup` refuses to extend a directory that ends before the
last evicted drop.

**Not covered.** Counters that an earlier release has evicted are missing from its backups.

**Cost (reasoned).** More counters in the certifiers' memory, and more base backups for a workload that drops or
restarts thousands of sequences. The map of counters has new keys, and its record is unchanged.

**Tests.** `CounterTableTest.keepsDroppedCountersUntilABaseBackupFollowsTheirDrop`, and
`operator_restore_repeats_sequence_values.py`, which failed before.
