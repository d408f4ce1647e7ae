"""With pgjdbc's autosave, a query timeout silently undoes the previous statement, and COMMIT succeeds.

Trigger: pgjdbc with autosave=always and a query timeout, in a transaction at home (READ COMMITTED, or after FOR
  UPDATE). The dispatcher gets no barrier for over 2 s, here because the certifier is paused. The test sends the
  driver's statements: SAVEPOINT PGJDBC_AUTOSAVE in the packet of each statement, and ROLLBACK TO SAVEPOINT
  PGJDBC_AUTOSAVE after an error. pgjdbc 42.7.13 gives the same result.
Expected: only the statement that timed out is undone, or the transaction fails as a whole.
Former cause: HomeRouting.plan returns CLAIM for any batch that is not empty, so even SAVEPOINT waits for the certifiers
  (Preconditions.awaitClaim), where on PostgreSQL it never waits. The cancel request fails the SAVEPOINT instead of the
  slow statement, and BatchExecution.fail leaves the transaction recoverable. The driver's ROLLBACK TO then reaches the
  previous savepoint of that name. A timeout of the claim (57P03) takes the same path.
"""

import os
import signal
import time

import pytest

from support.wire import WireConnection


def send_with_autosave(connection, sql):
    connection.send_query("SAVEPOINT PGJDBC_AUTOSAVE")
    connection.send_query(sql)


def read_with_autosave(connection):
    """Returns the first SQLSTATE of the savepoint and the statement, or None."""
    replies = [connection.read_reply(), connection.read_reply()]
    sql_state = replies[0].sql_state or replies[1].sql_state
    if sql_state:
        connection.run_query("ROLLBACK TO SAVEPOINT PGJDBC_AUTOSAVE")
    return sql_state


@pytest.mark.cluster(dispatchers=1)
def test_autosave_loses_acknowledged_statement(cluster):
    cluster.execute("CREATE TABLE entries (name text PRIMARY KEY)")
    process_id = cluster.get_node("certifier-1")["pid"]
    connection = WireConnection(cluster.port)
    connection.run_query("BEGIN ISOLATION LEVEL READ COMMITTED")
    sql_states = {}
    send_with_autosave(connection, "INSERT INTO entries VALUES ('payment')")
    sql_states["payment"] = read_with_autosave(connection)
    try:
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(1.3)
        send_with_autosave(connection, "SELECT pg_sleep(5)")
        time.sleep(1)
        connection.send_cancel_request()
        time.sleep(0.4)
    finally:
        os.kill(process_id, signal.SIGCONT)
    query_sql_state = read_with_autosave(connection)
    send_with_autosave(connection, "INSERT INTO entries VALUES ('ticket')")
    sql_states["ticket"] = read_with_autosave(connection)
    is_committed = connection.run_query("COMMIT").tags == ["COMMIT"]
    stored = [row[0] for row in cluster.retry_transaction("SELECT name FROM entries ORDER BY name")]
    expected = [name for name, sql_state in sql_states.items() if is_committed and sql_state is None]
    assert stored == expected, (
        f"insert_sql_states={sql_states} query_sql_state={query_sql_state}"
        f" is_committed={is_committed}; stored={stored}, expected {expected}")
