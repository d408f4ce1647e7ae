# A routine kept a type from a migration that was rolled back (open)

Found by a model that retested [the replacement of backends](bug-new-session-inherits-compiled-routines.md). After `ALTER COLUMN TYPE`,
a call and `ROLLBACK`, other sessions stored 10.00 for 10.49. Only a committed schema change retires backends.

No fix was attempted. The likely one retires a backend whose transaction has run DDL.
`sql_routine_compiled_in_uncommitted_schema.py` is an expected failure.
