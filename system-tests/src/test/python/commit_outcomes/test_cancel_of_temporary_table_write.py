"""A cancelled write to a temporary table commits anyway, or destroys the session and all its temporary tables.

Trigger: a CancelRequest, such as a driver's query timeout, arrives while an autocommit INSERT into a temporary table
  finishes. No fault is needed.
Expected: success with the row, or 57014 without it. The session continues in both cases.
Former cause: such a transaction commits on the replica without a verdict (TransactionFinisher.keepLocalState), but
  BatchExecution.cancel (dispatcher/transaction) fails a first batch at once, without the replica's result. If the Abort
  arrives after the local commit, the row stays. If it arrives during it, TransactionFinisher.commit unpins the session,
  which closes the backend with the temporary tables.
"""

import collections
import random
import time

from support.wire import WireConnection

MAX_ATTEMPT_COUNT = 2000
MAX_SECONDS = 40


def open_session(cluster):
    connection = WireConnection(cluster.port)
    connection.execute("CREATE TEMP TABLE staging (id int)")
    return connection


def test_cancel_of_temporary_table_write(cluster):
    counts = collections.Counter()
    cluster.execute("CREATE TABLE permanent (id int PRIMARY KEY)")
    session = open_session(cluster)
    deadline = time.monotonic() + MAX_SECONDS
    for row_id in range(MAX_ATTEMPT_COUNT):
        if time.monotonic() > deadline:
            break
        session.send_query(f"INSERT INTO staging VALUES ({row_id})")
        time.sleep(random.uniform(0, 0.008))
        session.send_cancel_request()
        is_cancelled = session.read_reply().sql_state == "57014"
        counts["cancelled"] += is_cancelled
        time.sleep(0.01)
        reply = session.run_query(f"SELECT id FROM staging WHERE id = {row_id}")
        if "session" in reply.message:
            counts["lost"] += 1
            session.close()
            session = open_session(cluster)
        elif is_cancelled and reply.rows:
            counts["committed"] += 1
    assert not (counts["lost"] or counts["committed"]), (
        f"of {counts['cancelled']} INSERTs with 57014, {counts['committed']} committed and {counts['lost']} ended the session")
