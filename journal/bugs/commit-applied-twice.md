# The origin applied a commit twice

Found by a model that tested the import. A transaction wrote a temporary and a permanent table while another session's
DDL failed its trial. Its replica then had the rows twice.

**Cause.** `Applier.adoptCommit` stored sequence positions after the client's commit, on the applier's connection but
outside its job queue, and so inside the failed trial. Any error was taken for a rollback, and the writeset was
applied.

**Fix.** The commit is a job of the applier, with the sequence positions first. After an error the position table
tells whether it has committed. Each applied batch also fails if that table has its first version or a later one
(`advance_position`). No attempt failed.

**Cost** (reasoned, not measured). `applied_positions` gets an index at the next start of the engine: one entry per
commit in place or batch, and one lookup per batch.

**Tests.** `history_temporary_table_commit_applied_twice.py` and
`RowReplicationTest.refusesABatchWhoseFirstVersionIsAlreadyApplied`.
