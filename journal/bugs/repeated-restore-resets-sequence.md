# A repeated restore made a sequence start again

Found by a model that tested the operator's tools.

**Symptom.** A restore failed after it had replayed a `DROP TABLE`. A second one into the same cluster, to the version before
that, succeeded. After 1,100 later drops of other sequences, the table's serial column returned 1 again.

**Cause.** A failed restore left counters in the new cluster, in two ways.

1. The staging engine reported each replayed drop to the cluster's certifiers, as a replica does. They deleted the counter later.
2. `RaiseCounter` merged each field of the backup by its maximum, before the `Seed` and whatever became of it. The maximum of two
   backups' values rewinds a descending sequence, and a second restore could change the counters of a cluster that already served.
   This one is known from the code, and was not run on real processes.

**Fix.** Only a replica sends `DropCounters`. `StageCounters` stores the fields under the id of the image, and the `Seed` of that
image adopts them. The first version discards all others.

**Rejected.** Clearing the counters before each upload would let one of two concurrent restores erase those of the other.

**Cost.** One new command in format 4 and message version 4.

**Tests.** `operator_repeated_restore_resets_sequence.py`, which failed before, and
`CertifierStateTest.seedAdoptsOnlyTheCountersOfItsImage`.
