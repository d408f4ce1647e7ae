"""pg_cancel_backend and cancel requests are ignored while COPY FROM STDIN waits for data.

Trigger: no fault. An operator or a driver cancels a COPY FROM STDIN between two CopyData messages, which is where a
  COPY from a slow producer spends its time.
Expected: as on PostgreSQL, the COPY fails with 57014 and stores nothing.
Former cause: Pipeline.cancel has no case for the state COPYING, and does not remember the request. AgentAttempt.cancel
  also ignores one that arrives between two runs of a COPY.
"""

import time

import pytest

from support.wire import WireConnection, encode_message


def run_case(cluster, method):
    """Returns the SQLSTATE of the cancelled write and the count of stored rows."""
    cluster.execute("DELETE FROM fans")
    connection = WireConnection(cluster.port)
    connection.send_query("COPY fans FROM STDIN")
    for row_id in range(5):
        connection.socket.sendall(encode_message(b"d", f"{row_id}\n".encode()))
        time.sleep(1)
        if row_id == 1:
            if method == "pg_cancel_backend":
                cluster.execute(f"SELECT pg_cancel_backend({connection.process_id})")
            else:
                connection.send_cancel_request()
            time.sleep(1)
    connection.socket.sendall(encode_message(b"c"))
    return connection.read_reply().sql_state, cluster.execute("SELECT count(*) FROM fans")[0][0]


@pytest.mark.cluster(dispatchers=1)
def test_cancel_of_copy_is_ignored(shared_cluster):
    shared_cluster.execute("CREATE TABLE fans (id int PRIMARY KEY)")
    results = {method: run_case(shared_cluster, method) for method in ("pg_cancel_backend", "CancelRequest")}
    assert all(result == ("57014", 0) for result in results.values()), (
        f"(sql_state, row_count) by method: {results}, expected ('57014', 0)")
