# A skip during a rolling upgrade rebuilt an intact replica

Found by a model that retested the fixes of the operator's tools.

**Symptom.** A replica of the previous release omitted a version on this release's command, and was rebuilt after its upgrade.

**Cause.** The previous release ignores the absence that matches every replica, so it wrote no file that acknowledges the decision.

**Fix.** The command also records an absence for each configured replica, not only for those in `--without`.

**Test.** `SkipVersionTest.replicasAnnounceTheDecisionOfAnInterruptedCommand` checks the counter. It does not run the previous release.
