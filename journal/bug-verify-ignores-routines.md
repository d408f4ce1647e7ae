# Verification ignored most definitions

Found by a model that tested the operator's tools.

**Symptom.** `verify` exited with 0 although a function had another body on one replica.

**Cause.** Only columns, constraints, indexes, privileges and policies had checksums.

**Fix.** `DefinitionKind` also describes triggers, rules, view queries, partitioning, sequences, routines, types, schemas,
operators, casts, collations, text search objects, roles, extensions and stored settings.

**Not compared.** Comments, storage parameters, statistics objects, operator classes and the routines of extensions. The
owner's first password comes from each node's configuration. Checksums are comparable only within a major version.

**Cost (reasoned).** One query for each object in every comparison.

**Tests.** `operator_verify_ignores_routines.py`, and 25 changes in `ChecksumSnapshotTest`.
