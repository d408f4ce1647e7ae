#!/usr/bin/python3
"""Two transaction-level settings behave differently through set_config than through SET LOCAL.

Class: other. Promises: S1, C10.
Trigger: no fault. After its first query, a transaction calls set_config(..., true) for (a) transaction_isolation
  or (b) idle_in_transaction_session_timeout, which then expires. The control uses SET LOCAL.
Expected: (a) 25001; (b) the session ends and releases its advisory lock.
Actual: (a) the call returns the unchanged level; (b) only the transaction ends, and the lock remains.
Cause: the dispatcher enforces both settings, and learns transaction-level values only from SET statements.
"""

from clients_support import WireConnection
from harness import Cluster, run_reproducer, wait_until


def assign_setting(connection, name, value, is_control):
    connection.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class")
    sql = f"SET LOCAL {name} = '{value}'" if is_control else f"SELECT set_config('{name}', '{value}', true)"
    return connection.run_query(sql).sql_state


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        sql_state = assign_setting(WireConnection(port), "transaction_isolation", "read committed", is_control)
        holder = WireConnection(port)
        holder.run_query("SELECT pg_advisory_lock(1)")
        assign_setting(holder, "idle_in_transaction_session_timeout", "200", is_control)
        is_released = bool(wait_until(lambda: cluster.execute("SELECT pg_try_advisory_xact_lock(1)")[0][0], 10))
    return sql_state == "25001" and is_released, f"sql_state={sql_state} is_released={is_released}"


run_reproducer(reproduce)
