# A routine's update was lost if it then ran DDL

The project's records admitted a part of it, and a model that tested the applier reproduced it. A function in
`RETURNING` or a trigger updated its statement's row, inside `CREATE TABLE AS` or before a role command. The commit was
acknowledged, and every replica stored the row without that update.

A statement's row is captured after its routines' changes, so DDL between the two puts them into steps in the wrong order.
`TriggerOrderCheck` refuses that, but recorded only the steps that ended at the start of a DDL command. Once any DDL of
a transaction may have interrupted a statement, it now records every step, also in a large transaction.

Such a transaction gets `0A000`. So does one with DDL in a trigger that elsewhere deletes a row, runs DDL and inserts an
identical row (reasoned). The test is `TriggerOrderTest.refusesAnyStepBetweenChangesOfFunctionAndStatement`.
