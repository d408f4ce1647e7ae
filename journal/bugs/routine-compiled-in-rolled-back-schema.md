# A routine kept a type from a migration that was rolled back

Found by a model that retested [the replacement of backends](new-session-inherits-compiled-routines.md). After `ALTER COLUMN TYPE`,
a call and `ROLLBACK`, other sessions stored 10.00 for 10.49. Only a committed schema change retired backends.

**Fix.** The event trigger at the start of DDL notifies the agent, so DDL in routines and DDL that fails count too. The pool closes
such a backend at its release if user code can have run there. It reads that notice also while it cancels an abandoned statement.
Deciding from the statement's text was rejected: every routine with dynamic SQL would have cost a backend.

**Cost** (reasoned, not measured). One new backend for each transaction with DDL, if the schema has a routine.

**Test.** `test_routine_compiled_in_uncommitted_schema.py`.
