# LOCK TABLE ignored the client's encoding

Found by a model that tested the clients. A LATIN1 client's `LOCK TABLE plätze` leased nothing. A writer on another replica
committed through the lock, and the holder got `40001`.

`TableLockRequest` decoded names as UTF-8, so this one matched no table. Sessions share a parsed statement, so it now keeps the
bytes, and each batch decodes them with its session's encoding. That also covers `TRUNCATE` and DDL, and has no cost.

The test is `locks/test_table_lock_ignores_client_encoding.py`.
