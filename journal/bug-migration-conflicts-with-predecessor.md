# A migration conflicts with its client's previous one (open)

Found by a model that installed graphile-worker at `READ COMMITTED`.

**Symptom.** A confined schema change commits. The next transaction writes a row and then runs global DDL. Its `COMMIT` gets `40001`.

**Cause (from the code).** The write does not wait for the apply of the confined change. `StatementVersions.firstVersion` becomes the
snapshot version, so `ConflictDetector` takes that change for a concurrent one.

**Not attempted,** for lack of time.

**Test.** `clients_migration_conflicts_with_own_predecessor.py`, an expected failure.
