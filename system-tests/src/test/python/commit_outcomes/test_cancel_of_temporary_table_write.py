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

from support.sql import execute
from support.wire import WireSession, find_error_fields

MAX_ATTEMPT_COUNT = 2000
MAX_SECONDS = 40


def open_session(cluster):
    connection = cluster.connect()
    execute(connection, "CREATE TEMP TABLE staging (id int)")
    return WireSession(connection)


def test_cancel_of_temporary_table_write(cluster):
    table = "staging"
    counts = collections.Counter()
    cluster.execute("CREATE TABLE permanent (id int PRIMARY KEY)")
    session = open_session(cluster)
    deadline = time.monotonic() + MAX_SECONDS
    for row_id in range(MAX_ATTEMPT_COUNT):
        if time.monotonic() > deadline:
            break
        session.send_query(f"INSERT INTO {table} VALUES ({row_id})")
        time.sleep(random.uniform(0, 0.008))
        session.connection.cancel()
        error = find_error_fields(session.read_response())
        is_cancelled = error is not None and error["C"] == "57014"
        counts["cancelled"] += is_cancelled
        time.sleep(0.01)
        response = session.run_query(f"SELECT id FROM {table} WHERE id = {row_id}")
        read_error = find_error_fields(response)
        if read_error and "session" in read_error["M"]:
            counts["lost"] += 1
            session.close()
            session = open_session(cluster)
        elif is_cancelled and any(message_type == "D" for message_type, _ in response):
            counts["committed"] += 1
    assert not (counts["lost"] or counts["committed"]), (
        f"of {counts['cancelled']} INSERTs with 57014, {counts['committed']} committed and {counts['lost']} ended the session")
