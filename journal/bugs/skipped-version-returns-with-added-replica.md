# A skipped version returned with a removed replica

Found by a model that tested the operator's tools.

**Symptom.** After `remove-node`, `skip-version` and `add-node`, the added replica served the skipped row.

**Cause.** Only a replica that `--without` had named compared its data with the decision. `add-node` also reused the data
directory of the removed node, with any damage for which the operator had removed it.

**Fix.** The command records an absence that matches every replica. Data that has passed the version is now used only if
its directory has the file that acknowledges the decision, which a replica writes before it omits the version. `add-node`
moves existing data to `removed-…` in the data directory.

**Not covered.** Decisions of earlier releases and those in a restored backup have no such absence. Replicas have passed
them without a file, so a check would rebuild all of them.

**Cost (reasoned).** A replica that is removed and added again is always rebuilt.

**Tests.** `operator_skipped_version_returns_with_added_replica.py` and `SkippedVersionsTest`.
