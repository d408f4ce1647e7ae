# The import changed the column order of an inheritance child without a finding

Found by a model that tested the operator's tools.

**Symptom.** A parent had got a column after its child was created. After the import, an `INSERT` without a column list
stored the price as the seat.

**Cause.** `pg_dump` creates the child with `INHERITS`, which puts the inherited columns first. Nothing compared the order.

**Fix.** The check compares the order in the restored schema with the source's, and lists each table that differs with
its new order. The order still changes, as with any dump and restore. A refusal would leave only a rebuild of the table.

**Test.** `ImportTest`, with a child, a grandchild and an unaffected child.
