# Session state that followed a local commit was dropped

Found by a model that tested the import. After a transaction with both a held cursor and a write, a hidden retry
skipped cursor rows. After one with `SET LOCAL client_encoding`, the driver kept that encoding.

**Cause.** `Certification` read only the pin from the completion of the replica's commit, and dropped its variables
and parameters.

**Fix.** `BatchExecution.reportCommit` applies that completion after the first. No attempt failed.

**Cost** (reasoned, not measured). None.

**Tests.** `clients_retry_skips_held_cursor_rows.py` and `clients_local_setting_stays_reported_after_commit.py`.
