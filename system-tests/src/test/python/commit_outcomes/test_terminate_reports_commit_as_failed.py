"""pg_terminate_backend during COMMIT makes that COMMIT fail with 57P01, although it has committed.

Trigger: pg_terminate_backend of a session whose explicit COMMIT awaits its verdict. No fault is needed.
Expected: "A commit that has been submitted completes first" (docs/sql.md): CommandComplete and ReadyForQuery precede
  the FATAL error. 08007 or a lost connection is also accepted.
Former cause: Session.processInput (dispatcher/session/Session.java) throws SHUTDOWN as soon as the pipeline is not
  busy. After the verdict that is before Session.synchronize writes ReadyForQuery.
"""

import random
import time

import pytest

from support.wire import WireConnection

ATTEMPT_COUNT = 200


@pytest.mark.cluster(certifiers=3)
def test_terminate_reports_commit_as_failed(cluster):
    cluster.execute("CREATE TABLE payments (id int PRIMARY KEY)")
    administrator = WireConnection(cluster.port)
    sqlstates = {}
    for payment_id in range(ATTEMPT_COUNT):
        connection = WireConnection(cluster.port)
        process_id = connection.execute("SELECT pg_backend_pid()")[0][0]
        connection.execute(f"BEGIN; INSERT INTO payments VALUES ({payment_id})")
        administrator.send_query(f"SELECT pg_terminate_backend({process_id})")
        time.sleep(random.uniform(0, 0.004))
        if sqlstate := connection.run_query("COMMIT").sql_state:
            sqlstates[payment_id] = sqlstate
        administrator.read_reply()
        connection.close()
    committed = {row[0] for row in cluster.execute("SELECT id FROM payments")}
    wrong = [code for payment_id, code in sqlstates.items() if payment_id in committed and code != "08007"]
    assert not wrong, f"{len(wrong)} of {len(committed)} committed transactions got an error: {sorted(set(wrong))}"
