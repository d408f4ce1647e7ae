"""pg_terminate_backend during COMMIT makes that COMMIT fail with 57P01, although it has committed.

Trigger: pg_terminate_backend of a session whose explicit COMMIT awaits its verdict. No fault is needed.
Expected: "A commit that has been submitted completes first" (docs/sql.md): CommandComplete and ReadyForQuery precede
  the FATAL error. 08007 or a lost connection is also accepted.
Former cause: Session.processInput (dispatcher/session/Session.java) throws SHUTDOWN as soon as the pipeline is not
  busy. After the verdict that is before Session.synchronize writes ReadyForQuery.
"""

import contextlib
import random
import time

import pytest

from support.sql import execute
from support.wire import WireSession, find_error_fields

ATTEMPT_COUNT = 200


@pytest.mark.cluster(certifiers=3)
def test_terminate_reports_commit_as_failed(cluster):
    function = "pg_terminate_backend"
    cluster.execute("CREATE TABLE payments (id int PRIMARY KEY)")
    administrator = WireSession(cluster.connect())
    sqlstates = {}
    for payment_id in range(ATTEMPT_COUNT):
        connection = cluster.connect()
        process_id = execute(connection, "SELECT pg_backend_pid()")[0][0]
        execute(connection, f"BEGIN; INSERT INTO payments VALUES ({payment_id})")
        session = WireSession(connection)
        administrator.send_query(f"SELECT {function}({process_id})")
        time.sleep(random.uniform(0, 0.004))
        with contextlib.suppress(ConnectionError):
            if error := find_error_fields(session.run_query("COMMIT")):
                sqlstates[payment_id] = error["C"]
        administrator.read_response()
        session.close()
    committed = {row[0] for row in cluster.execute("SELECT id FROM payments")}
    wrong = [code for payment_id, code in sqlstates.items() if payment_id in committed and code != "08007"]
    assert not wrong, f"{len(wrong)} of {len(committed)} committed transactions got an error: {sorted(set(wrong))}"
