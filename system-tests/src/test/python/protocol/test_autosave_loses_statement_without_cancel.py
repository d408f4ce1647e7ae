"""With pgjdbc's autosave, a short loss of the quorum silently undoes a statement, and COMMIT succeeds.

Trigger: pgjdbc with autosave=always at READ COMMITTED. The certifier is paused until a statement gets 57P03. No cancel
  request and no query timeout is involved. The test sends the driver's statements: SAVEPOINT PGJDBC_AUTOSAVE before
  each statement, and ROLLBACK TO after an error.
Expected: only the failed statement is undone, or the transaction fails as a whole.
Former cause: HomeRouting.plan makes even SAVEPOINT wait for the certifiers (Preconditions.awaitClaim). At the timeout
  BatchExecution.fail fails the SAVEPOINT and leaves the transaction recoverable, so the driver's ROLLBACK TO reaches
  the previous savepoint of that name.
"""

import time

import pytest

from support.processes import pause_processes
from support.wire import WireConnection


def run_with_autosave(connection, sql):
    """Returns the first SQLSTATE of the savepoint and `sql`, or None."""
    connection.send_query("SAVEPOINT PGJDBC_AUTOSAVE")
    connection.send_query(sql)
    replies = [connection.read_reply(), connection.read_reply()]
    return replies[0].sql_state or replies[1].sql_state


@pytest.mark.cluster(dispatchers=1)
def test_autosave_loses_statement_without_cancel(cluster):
    cluster.execute("CREATE TABLE entries (name text PRIMARY KEY)")
    process_ids = [cluster.get_node("certifier-1")["pid"]]
    connection = WireConnection(cluster.port)
    connection.run_query("BEGIN ISOLATION LEVEL READ COMMITTED")
    sql_states = {"payment": run_with_autosave(connection, "INSERT INTO entries VALUES ('payment')")}
    with pause_processes(process_ids):
        time.sleep(1.3)
        query_sql_state = run_with_autosave(connection, "SELECT * FROM entries")
        if query_sql_state:
            connection.send_query("ROLLBACK TO SAVEPOINT PGJDBC_AUTOSAVE")
        time.sleep(0.5)
    if query_sql_state:
        connection.read_reply()
    sql_states["ticket"] = run_with_autosave(connection, "INSERT INTO entries VALUES ('ticket')")
    is_committed = connection.run_query("COMMIT").tags == ["COMMIT"]
    stored = [row[0] for row in cluster.retry_transaction("SELECT name FROM entries ORDER BY name")]
    expected = [name for name, sql_state in sql_states.items() if is_committed and sql_state is None]
    assert stored == expected, (
        f"insert_sql_states={sql_states} query_sql_state={query_sql_state}"
        f" is_committed={is_committed}; stored={stored}, expected {expected}")
