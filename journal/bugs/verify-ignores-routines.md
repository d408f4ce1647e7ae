# Verification ignored most definitions

Found by a model that tested the operator's tools.

**Symptom.** `verify` exited with 0 although a function had another body on one replica.

**Cause.** Only columns, constraints, indexes, privileges and policies had checksums.

**Fix.** `DefinitionKind` also describes triggers, rules, view queries, partitioning, sequences, routines, types, schemas,
operators, casts, collations, text search objects, roles, extensions and stored settings.

A second change added comments, storage parameters, column options, replica identities, statistics objects, operator
classes, conversions, and the versions, routines, types and casts of extensions.

**Not compared.** The owner's first password and a table's default `fillfactor` come from the configuration, so replicas
that applied a version at different times can differ in them. Checksums are comparable only within a major version.

**Cost (reasoned).** One query for each object in every comparison.

**Tests.** `operator_verify_ignores_routines.py`, and 48 changes in `ChecksumSnapshotTest`.
