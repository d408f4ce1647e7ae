# DDL got an internal error after a concurrent REINDEX

Found by a model that checked histories. A transaction took its snapshot, another session ran `REINDEX`, `VACUUM FULL` or
`GRANT` on a table, and the transaction then truncated or altered it. `COMMIT` got `21000`. A `DROP` got `42601` or `0A000`.

**Cause.** DDL changes the newest `pg_class` row, but capture reads the catalog with the transaction's snapshot. It saw the
outdated row beside the transaction's own, or the row of a relation that the transaction had dropped.

**Fix.** `check_relation_versions` gives the retryable `40001` in both cases: after DDL, after `TRUNCATE`, and before the
extraction. One server would commit, but every catalog query of capture would have to skip the outdated rows.

**Not covered.** A `GRANT` on an old snapshot got `XX000` ("tuple concurrently updated") directly after another session's
`GRANT` on that table. It probably overlapped the applier, as two concurrent ones do on one server.

**Cost (reasoned).** One catalog lookup for each relation that a transaction with DDL or `TRUNCATE` has locked.

**Tests.** `history_commit_fails_after_concurrent_reindex.py` and
`PostgresCornerCasesTest.ddlAfterAConcurrentRewriteGetsARetryableError`.
