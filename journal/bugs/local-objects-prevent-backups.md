# Intact replicas differed in a TOAST parameter or a temporary cast

Found by a model that tested the operator's tools.

**Symptom.** `verify` exited with 1 and base backups failed in two cases. A table with a `toast.*` parameter had lost its last
wide column, and one replica had missed `VACUUM FULL`. Or a session had a temporary range type.

**Cause.** `VACUUM FULL` and `CLUSTER` are not logged, and drop a TOAST table that is no longer needed, with its parameters.
A range type has a cast to its multirange, and `DefinitionKind` listed all casts.

**Fix.** The checksums omit `toast.*` parameters, and casts from or to a temporary type.

**Rejected.** A comparison of those parameters while the table needs a TOAST table: a wide column that is added later gets a
TOAST table without them on one replica only.

**Cost.** `verify` no longer finds different `toast.*` parameters. They tune vacuuming, and change no result.

**Tests.** `ChecksumSnapshotTest.localRemovalOfAToastTableChangesNoChecksum` and `temporaryRangeTypeChangesNoChecksum`. That
class no longer expects a `toast.*` parameter to change a checksum.
