# The applier ran an imported operator class's function as the superuser

Found by a model that tested the operator's tools.

**Symptom.** After an import, the cluster's owner replaced the body of an operator class's support function. Each replica that applied
a row ran it as `lazyrep_agent`.

**Cause.** A table counts as having user code only by its expressions, and not by the support functions of its indexes.

**Fix and cost.** [`import` refuses such a class](imported-operator-class-sells-twice.md), and nothing else can create one.

**Test.** `test_imported_operator_class.py`.
