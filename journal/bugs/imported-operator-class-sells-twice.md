# An imported operator class let two equal keys commit

Found by a model that tested the operator's tools.

**Symptom.** The source had a composite type with its own `=` and a default B-tree class, under a unique key. Two replicas
committed values that were equal with different bytes. Every replica then stopped with 23505.

**Cause.** `KeyTypes` derives a conflict key from the operand's type whenever the operator is named `=`. Only a superuser can create
an operator class, so no check of a client's DDL covered it, and the import's own checks omitted it.

**Fix.** `import` refuses operator classes and families that belong to no extension, and a user's function or operator in an
extension's family.

**Rejected.** One coarse conflict key for such an index. A default class also applies inside arrays, ranges and composites, to sorts in
the agent's own queries, and [runs a client's code as the superuser](imported-operator-class-runs-as-superuser.md). Each of those
places would need a proof, for an object that no client of the cluster can create.

**Cost.** Such a source needs an expression index instead. A cluster that has already imported one must drop it; the changelog has the query.

**Test.** `test_imported_operator_class.py`.
