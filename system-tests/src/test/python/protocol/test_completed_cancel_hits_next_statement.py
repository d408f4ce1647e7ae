"""A cancel request that has completed cancels a statement that the client sends afterwards.

Trigger: no fault. A cancel request finds its session idle, as when a query timeout expires just as the query ends. The
  client waits until the server closes the cancel connection, as libpq and pgjdbc do, and then sends its next statement.
  Behind a load balancer the request reaches any dispatcher.
Expected: as on PostgreSQL, which signals the backend before it closes that connection, the request has no effect.
Former cause: Handshake closes the cancel connection at once. The cancellation is only queued on the session's event
  loop (SessionRegistry), or forwarded through a replica (SqlServer.cancelForwarder), and Pipeline.cancel then applies
  it to whatever runs when it arrives.
"""

from support.wire import WireConnection


def test_completed_cancel_hits_next_statement(cluster):
    round_count = 60
    cancelled_counts = {"own dispatcher": 0, "other dispatcher": 0}
    connection = WireConnection(cluster.port)
    for offset, route in enumerate(cancelled_counts):
        for _ in range(round_count):
            connection.send_cancel_request(cluster.port + offset)
            cancelled_counts[route] += connection.run_query("SELECT pg_sleep(0.05)").sql_state == "57014"
    assert not any(cancelled_counts.values()), (
        f"later statements that got 57014, of {round_count} for each"
        f" route of the cancel request: {cancelled_counts}")
