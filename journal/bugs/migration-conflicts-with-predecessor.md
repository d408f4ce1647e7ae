# A migration conflicted with its client's previous one

Found by a model that installed graphile-worker at `READ COMMITTED`.

**Symptom.** A confined schema change commits. The next transaction writes a row and then runs global DDL. Its `COMMIT` got `40001`.

**Cause.** The write did not wait for the apply of the confined change. `StatementVersions.firstVersion` becomes the
snapshot version, so `ConflictDetector` took that change for a concurrent one.

**Fix.** At `READ COMMITTED`, a first batch that leaves its transaction open requires the version of the last schema change.
That includes reads, because a later lock is certified from the read of its table. A detached read already records the
version of its barrier.

**Cost (reasoned).** That batch can wait for the apply of a change of another table, as later writes always did.

**Test.** `clients_migration_conflicts_with_own_predecessor.py`: 20 of 40 migrations failed before, and none does now.
