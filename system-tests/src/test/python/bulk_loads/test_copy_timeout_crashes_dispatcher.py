"""ROLLBACK TO after a COPY FROM STDIN that got 57P03 crashes the dispatcher.

Trigger: a transaction at READ COMMITTED runs COPY FROM STDIN inside a savepoint. The certifier is paused until the COPY
  gets 57P03, and the client recovers with ROLLBACK TO. No cancel request is involved.
Expected: at most that transaction fails.
Former cause: a batch of CopyData waits for the certifiers (Preconditions.awaitClaim). At the timeout
  BatchExecution.fail reports the error without ending the backend's COPY. The replica answers ROLLBACK TO with
  Outcome.CopyIn, which causes an illegal transition in Pipeline, and an uncaught exception halts the node.
"""

import select
import time

import pytest

from support.nodes import read_log
from support.processes import pause_processes
from support.wire import WireConnection, encode_message


@pytest.mark.cluster(dispatchers=1)
def test_copy_timeout_crashes_dispatcher(cluster):
    cluster.execute("CREATE TABLE fans (id int)")
    process_ids = [cluster.get_node("certifier-1")["pid"]]
    connection, other_session = WireConnection(cluster.port), WireConnection(cluster.port)
    connection.run_query("BEGIN ISOLATION LEVEL READ COMMITTED; SAVEPOINT load")
    connection.send_query("COPY fans FROM STDIN")
    connection.read_message()
    with pause_processes(process_ids):
        time.sleep(1.3)
        connection.socket.sendall(encode_message(b"d", b"1\n"))
        select.select([connection.socket], [], [], 8)
    time.sleep(1)
    connection.socket.sendall(encode_message(b"c"))
    sql_state = connection.read_reply().sql_state
    connection.run_query("ROLLBACK TO load")
    time.sleep(1)
    is_closed = other_session.run_query("SELECT 1").is_closed
    exceptions = [line for line in read_log(cluster, "dispatcher-1").splitlines() if "Exception" in line]
    assert not is_closed, f"COPY gave {sql_state}; another session is_closed={is_closed}; exceptions: {exceptions[:1]}"
