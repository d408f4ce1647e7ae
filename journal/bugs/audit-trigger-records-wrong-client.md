# An audit trigger recorded no client address, and an internal query

Found by a model that tested the clients. `inet_client_addr()` returned NULL, because it described the agent's Unix socket.
In a deferred trigger, `current_query()` returned the agent's call of `run_deferred_triggers`.

An attempt gave `inet_client_addr` a body in SQL, like `pg_backend_pid`, which selected its session from the list behind
`pg_stat_activity`. A column default then stored the right address. It was not kept:

- Each call asks every dispatcher for all its sessions, and an audit trigger makes one call for each row. With an
  unrelated dispatcher paused, the first such one-row `INSERT` took 2.1 s, and the next two 0.1 s (one run).
- If the session's own dispatcher does not reply in time, it still stores NULL (reasoned).

**Fix.** `TransactionStart` carries both ends of the client's socket, and the four `inet_*` functions ask the local agent. No setting
caches the answer, because a client could overwrite it and falsify its audit rows. Before the deferred triggers, the agent stores
the text that PostgreSQL would have: `COMMIT`, the statement of an autocommit Query message, or NULL at a Sync. `current_query()`
returns that only to clients' code, so the capture of rows and DDL keeps the original.

**Cost** (reasoned, not measured). About 30 bytes for each transaction, one agent call for each `inet_*` call, and one statement
in each commit that can have a constraint trigger.

**Test.** `test_audit_trigger_records_wrong_client.py`.
