# A routine's update was lost if it then ran DDL

The project's records admitted a part of it, and a model that tested the applier reproduced it. A function in
`RETURNING` or a trigger updated its statement's row, inside `CREATE TABLE AS` or before a role command. The commit was
acknowledged, and every replica stored the row without that update.

A statement's row is captured after its routines' changes, so DDL between the two puts them into steps in the wrong order.
`TriggerOrderCheck` refuses that, but recorded only the steps that ended at the start of a DDL command. It now records
every step that ends before or inside such a command, also in a large transaction.

A first fix recorded all steps of the transaction, and a model that retested it found ordinary migrations refused. It also
found that the rename of an enum label hid the restored image. After nested DDL that changes labels, attributes or
names, any later row of a table that can contain them is refused, if the table was written just before. A new column
of a table whose row type is stored hid it too, so for a table with text images every nested `ALTER`, `DROP` and `OR REPLACE`
counts (`apply_new_column_hides_routine_update.py`).

That still took the columns from the catalog before the transaction, so it missed a table or column that the transaction
had added. The captured events now tell whether images are text, and after any DDL every table can have labels. To spare
migrations, these rules apply only to a table whose step replaces a row that the step has not inserted. In a large
transaction, any update or deletion counts.

An [exact check](trigger-order-check-refuses-valid-writes.md) has since replaced these rules.
Such a transaction gets `0A000`. The tests are `TriggerOrderTest` and `apply_k5_routine_update_lost.py`.
