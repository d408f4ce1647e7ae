# With low certifier disks, no replica passed a skipped version

Found by a model that retested the fixes of the operator's tools.

**Symptom.** `skip-version` recorded its decision and timed out. Reads stayed unavailable.

**Cause.** Replicas [wait for the announcement](interrupted-skip.md), which the certifiers refused like any update.

**Fix.** After a refusal, the command clears the low-disk reports of the reachable certifiers, retries, and records that the
announcement has committed. A replica reads that record before each of its own retries. Each certifier reports its disk again
at its next check.

**Rejected.** An exception in the certifier would give two releases different verdicts for one log entry. If replicas
continued without the announcement, cached results and absent replicas could still return the skipped changes.

**Cost (reasoned).** Other updates can commit until that check, which runs every 250 ms. With low disks, an interrupted
command must be repeated.

**Test.** `SkipVersionTest.restoresReadsWhileCertifiersRefuseUpdates`.
