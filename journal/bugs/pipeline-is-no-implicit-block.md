# On PostgreSQL 18, a pipelined `LOCK` or `DECLARE` without `BEGIN` gets `25P01` (open)

Found by a model that tested clients.

**Symptom.** A client sends `SELECT 1` and then `LOCK` or `DECLARE` in the extended protocol, with one `Sync`. The second
statement gets `25P01`, as `LOCK` does on PostgreSQL 15. PostgreSQL 18 accepts both. Versions 16 and 17 were not compared.

**Cause.** PostgreSQL 18 treats a pipeline as a transaction block after its first statement. The dispatcher checks this
rule itself, and `Pipeline.isInBlock` knows only `BEGIN` and simple queries with several statements.

**Option, not built.** Count a pipeline's earlier statement too, depending on the engines' version.

**Test.** The expected failure `sql_outcomes_differ_from_one_server.py`, with PostgreSQL 18 in `LAZYREP_POSTGRES_BIN`.
