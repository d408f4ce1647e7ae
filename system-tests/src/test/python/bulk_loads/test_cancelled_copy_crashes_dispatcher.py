"""ROLLBACK TO after a cancelled COPY FROM STDIN crashes the dispatcher.

Trigger: no fault. A transaction at READ COMMITTED runs COPY FROM STDIN inside a savepoint, with a slow producer. A
  cancel request arrives just after a CopyData, and the client recovers with ROLLBACK TO.
Expected: 57014, and the transaction continues.
Former cause: a batch of CopyData waits at the dispatcher if the last barrier is over 1 s old (HomeRouting.plan,
  Preconditions.awaitClaim). BatchExecution.fail then reports a cancellation or a timeout without ending the backend's
  COPY or the attempt. The replica answers the ROLLBACK TO with Outcome.CopyIn, so Pipeline.onOpen enters COPYING before
  the continuation of TransactionControl.rollBackToSavepoint. Pipeline.runGuarded catches only SqlErrorException, and an
  uncaught exception halts the node.
"""

import time

import pytest

from support.wire import WireConnection, encode_message

ROUND_COUNT = 25


@pytest.mark.cluster(dispatchers=1)
def test_cancelled_copy_crashes_dispatcher(cluster):
    cluster.execute("CREATE TABLE fans (id int)")
    other_session = WireConnection(cluster.port)
    for round_number in range(1, ROUND_COUNT + 1):
        connection = WireConnection(cluster.port)
        connection.run_query("BEGIN ISOLATION LEVEL READ COMMITTED; SAVEPOINT load")
        connection.send_query("COPY fans FROM STDIN")
        connection.read_message()
        time.sleep(1.3)
        connection.socket.sendall(encode_message(b"d", b"1\n"))
        connection.send_cancel_request()
        time.sleep(0.2)
        connection.socket.sendall(encode_message(b"f", b"the producer has timed out\0"))
        connection.read_reply()
        connection.run_query("ROLLBACK TO load")
        connection.close()
        if other_session.run_query("SELECT 1").is_closed:
            with open(f"{cluster.directory}/logs/dispatcher-1.log") as log:
                exceptions = [line.strip() for line in log if "Exception" in line]
            pytest.fail(f"the dispatcher ended all sessions in round {round_number}: {exceptions[:1]}")
