# An interrupted skip left the replicas different

Found by a model that tested the operator's tools.

**Symptom.** `skip-version` was killed after its decision. A paused replica in `--without` then kept serving the skipped
row, and a repetition of the command was refused.

**Cause.** A running replica reads the decisions only at their announcement, which the command committed in a second step.

**Fix.** A counter records whether a decision is announced. A replica that reads an unannounced one commits the
announcement before it applies anything, so no replica omits a version without one. The first attempt of every process has
the same transaction id, so a skip normally still takes one version. A repeated command announces too, and exits with 0.

**Rejected.** One logged command for both steps needs a new message version, or gives certifiers of two releases different
versions. A repeatable command alone leaves the wrong answers until the operator repeats it.

**Cost (reasoned).** While the certifiers refuse updates for lack of disk space, the replicas stay before the skipped version
until the command is repeated: see [skip-with-low-disk.md](skip-with-low-disk.md).

**Test.** `SkipVersionTest.replicasAnnounceTheDecisionOfAnInterruptedCommand`.
