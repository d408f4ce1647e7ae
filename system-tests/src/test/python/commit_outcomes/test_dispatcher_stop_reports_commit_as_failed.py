"""A stopping dispatcher reports 57P01 ("not committed") for transactions that commit.

Trigger: SIGTERM of a dispatcher, as in `cluster stop-node` or a rolling restart, while open transactions send COMMIT
  near the end of node.drain_timeout_ms (5 s). No other fault is needed.
Expected: each client gets its verdict, 08007, a lost connection, or an error with no committed row.
Former cause: SqlServer.close (dispatcher/session/SqlServer.java) calls connection.close(SHUTDOWN) for every connection,
  and does not test Pipeline.mayBeCommitting as SessionMonitor.signal does.
"""

import contextlib
import os
import signal
import time

import pytest

from support.waiting import wait_until
from support.wire import WireConnection

SESSION_COUNT = 120
COMMIT_INTERVAL_SECONDS = 0.002
ROUND_COUNT = 4


def run_round(cluster, first_id, first_commit_seconds):
    """Returns the SQLSTATE of each id whose COMMIT got an error."""
    process_id = cluster.get_node("dispatcher-1")["pid"]
    sessions = {first_id + index: WireConnection(cluster.port) for index in range(SESSION_COUNT)}
    for payment_id, session in sessions.items():
        session.execute(f"BEGIN; INSERT INTO payments VALUES ({payment_id})")
    os.kill(process_id, signal.SIGTERM)
    first_commit_time = time.monotonic() + first_commit_seconds
    for index, session in enumerate(sessions.values()):
        time.sleep(max(0, first_commit_time + index * COMMIT_INTERVAL_SECONDS - time.monotonic()))
        with contextlib.suppress(ConnectionError):
            session.send_query("COMMIT")
    sqlstates = {}
    for payment_id, session in sessions.items():
        if sqlstate := session.read_reply().sql_state:
            sqlstates[payment_id] = sqlstate
        session.close()
    wait_until(lambda: cluster.get_node("dispatcher-1")["pid"] is None, 30)
    return sqlstates


@pytest.mark.cluster(certifiers=3)
def test_dispatcher_stop_reports_commit_as_failed(cluster):
    cluster.execute("CREATE TABLE payments (id int PRIMARY KEY)")
    for round_index in range(ROUND_COUNT):
        sqlstates = run_round(cluster, round_index * SESSION_COUNT, 4.85)
        committed = {row[0] for row in cluster.execute("SELECT id FROM payments", dispatcher=2)}
        wrong = [code for payment_id, code in sqlstates.items() if payment_id in committed and code != "08007"]
        if wrong:
            pytest.fail(f"round {round_index + 1}: {len(wrong)} committed transactions got {sorted(set(wrong))}")
        cluster.run_command("cluster", "up")
