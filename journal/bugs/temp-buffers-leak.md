# Another session made temp_buffers unusable

Found by a model that tested the clients. After one session's rolled-back write of a temporary table, new sessions got
`22023` for `SET temp_buffers`, and could not connect with it as an option.

PostgreSQL fixes the parameter when a backend first accesses a temporary relation, and only a local commit retired the
backend. An event trigger now reports each command that can create such a relation, and the backend is closed after its
transaction.

The cost is a new backend after each transaction with an `ON COMMIT DROP` table or `CREATE TABLE AS` (reasoned). The test
is `clients_temp_buffers_leaks_between_sessions.py`.

A model that retested the fix found that `EXPLAIN ANALYZE CREATE TEMP TABLE AS` fires no event trigger. An `EXPLAIN` with
the word `CREATE`, `EXECUTE` or `INTO` (other than `INSERT INTO`) now also closes its backend, at the top level and in
dynamic or static SQL of a routine. The test is `clients_explain_leaks_temp_buffers.py`.
