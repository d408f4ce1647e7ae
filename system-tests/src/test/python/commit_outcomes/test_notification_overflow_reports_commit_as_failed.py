"""A COMMIT that has committed gets FATAL 54000 if the session's notification queue overflows before its answer.

Trigger: a listening session has almost 16 MB of undelivered notifications in its open transaction, and the notification
  of its own commit exceeds the limit. Its advisory lock delays the answer by one round trip.
Expected: the result of COMMIT precedes the end of the session, or it gets 08007, or nothing commits.
Former cause: NotificationQueue.onNotification (dispatcher/session/NotificationQueue.java) closes the connection without
  testing for a submitted or unreported commit.
"""

import contextlib
import time

from support.wire import WireConnection

ATTEMPT_COUNT = 4
# Each counts as 8,000 bytes, so that they leave 1,216 bytes of the limit.
NOTIFICATION_COUNT = 2097
NOTIFY_SQL = "SELECT pg_notify('events', rpad(g::text, 7936)) FROM generate_series(1, {}) g"


def test_notification_overflow_reports_commit_as_failed(cluster):
    sqlstates = {}
    cluster.execute("CREATE TABLE payments (id int PRIMARY KEY)")
    for payment_id in range(ATTEMPT_COUNT):
        connection = WireConnection(cluster.port)
        connection.execute("LISTEN events")
        connection.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
        connection.execute(f"INSERT INTO payments VALUES ({payment_id}); {NOTIFY_SQL.format(1)}")
        cluster.execute(NOTIFY_SQL.format(NOTIFICATION_COUNT))
        time.sleep(2)
        with contextlib.closing(connection):
            if sqlstate := connection.run_query("COMMIT").sql_state:
                sqlstates[payment_id] = sqlstate
    committed = {row[0] for row in cluster.execute("SELECT id FROM payments")}
    wrong = [code for payment_id, code in sqlstates.items() if payment_id in committed and code != "08007"]
    assert not wrong, f"{len(wrong)} of {len(committed)} committed transactions got an error: {sorted(set(wrong))}"
