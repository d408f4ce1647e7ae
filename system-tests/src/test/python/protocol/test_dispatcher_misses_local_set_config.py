"""Two transaction-level settings behave differently through set_config than through SET LOCAL.

Trigger: no fault. After its first query, a transaction calls set_config(..., true) for (a) transaction_isolation or (b)
  idle_in_transaction_session_timeout, which then expires.
Expected: (a) 25001; (b) the session ends and releases its advisory lock.
Former cause: the dispatcher enforces both settings, and learns transaction-level values only from SET statements.
"""

import pytest

from support.waiting import wait_until
from support.wire import WireConnection


def assign_setting(connection, name, value):
    connection.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class")
    sql = f"SELECT set_config('{name}', '{value}', true)"
    return connection.run_query(sql).sql_state


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_dispatcher_misses_local_set_config(cluster):
    sql_state = assign_setting(WireConnection(cluster.port), "transaction_isolation", "read committed")
    holder = WireConnection(cluster.port)
    holder.run_query("SELECT pg_advisory_lock(1)")
    assign_setting(holder, "idle_in_transaction_session_timeout", "200")
    is_released = bool(wait_until(lambda: cluster.execute("SELECT pg_try_advisory_xact_lock(1)")[0][0], 10))
    assert sql_state == "25001" and is_released, f"sql_state={sql_state} is_released={is_released}"
