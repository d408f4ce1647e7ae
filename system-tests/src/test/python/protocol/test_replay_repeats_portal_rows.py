"""A portal returns the same rows twice after its transaction is replayed.

Trigger: no fault. Inside a savepoint, one pipeline fetches rows from a suspended portal and runs a SET that fails.
  After ROLLBACK TO, the transaction locks a row that another one has updated, which causes a replay.
Expected: the portal returns ids 1 to 6 once each, or the transaction gets 40001.
Former cause: BatchExecution.onOperationFailed discards the history only if the batch takes a snapshot or has no
  statement. The Execute that resumes a portal counts as neither, so the replay omits it.
"""

import struct

import pytest

from support.wire import WireConnection, encode_message

SYNC = encode_message(b"S")


def encode_execute(portal_name, max_row_count):
    return encode_message(b"E", portal_name + b"\0" + struct.pack("!i", max_row_count))


def encode_statement(sql, portal_name=b"", max_row_count=0):
    return (encode_message(b"P", portal_name + b"\0" + sql.encode() + bytes(3))
            + encode_message(b"B", (portal_name + b"\0") * 2 + bytes(6)) + encode_execute(portal_name, max_row_count))


def fetch_ids(connection, messages):
    connection.socket.sendall(messages + SYNC)
    return [int(row[0]) for row in connection.read_reply().rows]


@pytest.mark.cluster(dispatchers=1)
def test_replay_repeats_portal_rows(shared_cluster):
    shared_cluster.execute("""CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 6);
        CREATE TABLE counters (id int PRIMARY KEY, value int); INSERT INTO counters VALUES (1, 0)""")
    connection = WireConnection(shared_cluster.port)
    connection.run_query("BEGIN")
    ids = fetch_ids(connection, encode_statement("SELECT id FROM jobs ORDER BY id", b"jobs", 2))
    connection.run_query("SAVEPOINT attempt")
    pipeline = [encode_execute(b"jobs", 2), encode_statement("SET work_mem = 'invalid'")]
    for messages in [b"".join(pipeline)]:
        ids += fetch_ids(connection, messages)
    connection.run_query("ROLLBACK TO attempt")
    shared_cluster.execute("UPDATE counters SET value = value + 1")
    if sql_state := connection.run_query("SELECT value FROM counters WHERE id = 1 FOR UPDATE").sql_state:
        assert sql_state == "40001", f"FOR UPDATE gave {sql_state}"
        return
    ids += fetch_ids(connection, encode_execute(b"jobs", 0))
    assert ids == list(range(1, 7)), f"the portal returned {ids}, expected 1 to 6"
