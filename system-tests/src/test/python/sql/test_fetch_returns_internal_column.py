"""SQL FETCH from a protocol-level portal of SELECT ... FOR UPDATE returns an additional internal column.

Trigger: no fault. A client binds a named portal and reads it with FETCH.
Expected: the row (1), or 0A000.
Former cause: the replica adds a column to the query to capture the row lock, and removes it only from the results of
  Execute messages for that portal.
"""

import pytest

from support.wire import WireConnection, encode_message


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_fetch_returns_internal_column(shared_cluster):
    shared_cluster.execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
    connection = WireConnection(shared_cluster.port)
    connection.run_query("BEGIN")
    sql = b"SELECT id FROM jobs" + (b" FOR UPDATE")
    connection.socket.sendall(encode_message(b"P", b"\0" + sql + bytes(3)) + encode_message(b"B", b"jobs" + bytes(8))
                              + encode_message(b"S"))
    connection.read_reply()
    reply = connection.run_query("FETCH 1 FROM jobs")
    assert reply.rows == [("1",)] or reply.sql_state == "0A000", f"FETCH gave rows={reply.rows} sql_state={reply.sql_state}"
