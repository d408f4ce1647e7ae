"""On the embedded engine, a cancel request makes an INSERT with a serial key wait 5 s and fail with 57P03.

Trigger: no fault. In an open transaction, a cancel request arrives while nextval waits for its claim.
Expected: success or 57014 at once.
Former cause: AgentAttempt.cancel clears lockCallback without calling it, so the wait in SequenceDrawer ends only at
  LEASE_TIMEOUT.
"""

import random
import time

import pytest

from support.wire import WireConnection

MAX_SECONDS = 20


@pytest.mark.cluster(engine="embedded", dispatchers=1)
def test_embedded_cancel_stalls_nextval(cluster):
    cluster.execute("CREATE TABLE orders (id bigserial PRIMARY KEY, seat int)")
    connection, deadline, attempt_count = WireConnection(cluster.port), time.monotonic() + MAX_SECONDS, 0
    while time.monotonic() < deadline:
        attempt_count += 1
        connection.run_query("ROLLBACK")
        connection.run_query("BEGIN; INSERT INTO orders VALUES (0, 0)")
        connection.send_query("INSERT INTO orders (seat) VALUES (1)")
        time.sleep(random.uniform(0, 0.0005))
        connection.send_cancel_request()
        reply = connection.read_reply()
        if "sequence values" in reply.message:
            pytest.fail(f"attempt {attempt_count} gave {reply.sql_state} {reply.message}")
