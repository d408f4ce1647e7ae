# A skipped version returned with an absent replica

Found by a model that tested the operator's tools.

**Symptom.** A replica had applied a version, and was named in `skip-version --without`. When it returned with its data, it
served the skipped rows and could be a source of rebuilds. Only a sentence in the manual asked for an empty data directory.

**Cause.** A skipped version keeps its position and hash, so the log accepted that replica's data. A replica that was only
paused never read the decision, and dispatchers kept results that they had cached from it.

**Fix.**

- The command records each absent replica in a certifier counter before the decision. Such a replica acknowledges the
  decision with an empty file in its data directory. If its data has passed the version by then, it is rebuilt first, and
  keeps the old data in `other-history-…`.
- The command then commits an empty schema change. It invalidates cached results, every later snapshot needs it, and a
  replica reads the decisions again before it applies it.
- The command refuses a version that a base backup includes, because every rebuild from that backup would restore it.

**Rejected.** A check of all replicas, absent or not, would rebuild every replica that has skipped a version under an
earlier release. A different hash for a skipped version would travel with the data, but changes every later position.

**Not covered.** Decisions of earlier releases name no absent replicas. For replicas that the command does not name, see
[skipped-version-returns-with-added-replica.md](skipped-version-returns-with-added-replica.md).

**Cost.** One version for each skip, and one read of the counters for each replica that applies it.

**Tests.** `operator_skipped_version_returns_with_replica.py` failed before the fix, for the stopped and the paused replica.
`SkipVersionTest` expects the additional version.
