# An audit trigger records no client address, and an internal query (open)

Found by a model that tested the clients. `inet_client_addr()` returns NULL, because it describes the agent's Unix socket.
In a deferred trigger, `current_query()` returns the agent's call of `run_deferred_triggers`.

An attempt gave `inet_client_addr` a body in SQL, like `pg_backend_pid`, which selected its session from the list behind
`pg_stat_activity`. A column default then stored the right address. It was not kept:

- Each call asks every dispatcher for all its sessions, and an audit trigger makes one call for each row. With an
  unrelated dispatcher paused, the first such one-row `INSERT` took 2.1 s, and the next two 0.1 s (one run).
- If the session's own dispatcher does not reply in time, it still stores NULL (reasoned).

A fix should send the address with the transaction, which needs a new message version.

Nothing was built for `current_query()`. The agent would have to pass the client's text into each commit, and replace a
function on which the capture of rows and DDL depends.

The expected failure is `sql_audit_trigger_records_wrong_client.py`.
