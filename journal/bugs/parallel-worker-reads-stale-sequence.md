# Dynamic SQL in a parallel worker read a stale `last_value`

A suspicion from an earlier review, which a model reproduced. A `PARALLEL SAFE` routine read a sequence whose name came from a table, and got 1
instead of 100. Without a worker it gets `0A000`.

**Cause.** Only the sequences that a statement names are refreshed. `check_sequence_reads` finds the others in the leader's locks and scan counters,
which lack a worker's.

**Fix.** The server reports a worker's dynamic SQL through the leader. `NestedStatementTrace` refuses a text from there that can reach a sequence which the
transaction has not named. Refusing by `mayRunInWorker` was not built: one parallel routine would then affect every statement with dynamic SQL.

**Not covered.** With `debug_parallel_query = regress`, a setting for PostgreSQL's own tests, the server omits the line that identifies a worker.

**Cost (reasoned).** One search of names for each distinct text of a worker. A column with the name of a sequence gives a false `0A000` there.

**Test.** `sequences/test_parallel_worker_reads_stale_sequence.py`
