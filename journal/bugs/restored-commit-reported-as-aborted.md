# A restored commit was reported as aborted

Found by a model that tested the operator's tools.

**Symptom.** After `format --accept-data-loss` and `restore` into the same cluster, `lazyrep.transaction_status` returned
`aborted` for a transaction whose row had been restored.

**Cause.** A backup has no transaction ids. The certifiers took the unknown id for an undecided one, and aborted it.

**Fix.** A restore or import stages a counter with the version of its image, which takes effect with the seed. For an id
whose origin is below that version, the dispatcher gives 08007 instead of `aborted`. An id commits after its origin, so no
later one is in the image.

**Rejected.** Expiring the ids in `CertifierState.adoptBackup` would change verdicts, and so versions, in the replay of an
existing log and between certifiers of two releases.

**Not covered.** A cluster that an earlier release has restored has no such counter.

**Cost (reasoned).** The status of an aborted transaction also reads the counters.

**Test.** `operator_restored_commit_reported_as_aborted.py`.
