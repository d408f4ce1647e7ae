"""A listening session silently misses committed notifications after a pause of its dispatcher.

Trigger: a dispatcher is paused or cut off while a NOTIFY commits, a base backup is taken and the log is truncated. The
  script lowers backup.interval_kb and certifier.log_retention_kb, so that about 100 MB of writes truncate the log. The
  defaults need about 1 GB, such as one bulk load.
Expected: the session receives every notification in order, or it ends with 57P02.
Former cause: NotificationStream.onTruncated (core/certification/client/NotificationStream.java) seeks to the retained
  version, and does not tell the subscribers of NotificationHub.
"""

import time

import pytest

from support.processes import pause_processes
from support.sql import execute
from support.wire import WireConnection

SETTINGS = {"backup.interval_kb": 40_000, "backup.interval_percent": 1, "certifier.log_retention_kb": 1024}
BATCH_COUNT = 130
INSERT_SQL = ("DELETE FROM documents; INSERT INTO documents SELECT g % 8, string_agg(sha512(random()::text::bytea), '') "
              "FROM generate_series(1, 12000) g GROUP BY 1")


@pytest.mark.cluster(settings=SETTINGS)
def test_listener_silently_loses_notifications(cluster):
    writer, listener = cluster.connect(dispatcher=1), WireConnection(cluster.port + 1, timeout_seconds=40)
    execute(writer, "CREATE TABLE documents (id int PRIMARY KEY, body bytea)")
    listener.run_query("LISTEN events")
    with pause_processes([cluster.get_node("dispatcher-2")["pid"]]):
        for index in range(BATCH_COUNT):
            execute(writer, INSERT_SQL)
            # 80 KB for each batch exceed the stream's window, and stay below the session's limit of 16 MB.
            execute(writer, f"SELECT pg_notify('events', rpad(({index} * 10 + g)::text, 7900)) FROM generate_series(0, 9) g")
        time.sleep(20)
    expected, received = list(range(BATCH_COUNT * 10 + 1)), []
    execute(writer, f"NOTIFY events, '{expected[-1]}'")
    deadline = time.monotonic() + 40
    while expected[-1] not in received and time.monotonic() < deadline:
        try:
            message_type, body = listener.read_message()
        except OSError as error:
            pytest.fail(f"{error} after {len(received)} of {len(expected)} notifications")
        if message_type == b"E":
            assert b"\0C57P02\0" in body, f"the listening session ended: {body}"
            return
        if message_type == b"A":
            received.append(int(body[4:].split(b"\0")[1]))
    assert received == expected, (
        f"the session is open, and received {len(received)} of {len(expected)} notifications, ending with {received[-1:]}")
