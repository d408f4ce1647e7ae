"""The notifications of the trusted extension tcn are dropped silently.

Trigger: a row trigger that calls triggered_change_notification.
Expected: one notification for a committed INSERT, or 0A000 for a statement of the set-up.
Probable cause: the C function calls Async_Notify directly, so the replaced pg_notify never sees it, and the origin
  rolls its transaction back. Any C function of a trusted extension that has an effect other than a row change can fail
  in the same way.
"""

import psycopg2

from support.sql import execute
from support.waiting import wait_until


def test_extension_notification_dropped(cluster):
    listener = cluster.connect(dispatcher=2)
    execute(listener, "LISTEN changes")
    try:
        cluster.execute("CREATE EXTENSION tcn")
        cluster.execute("CREATE TABLE seats (id int PRIMARY KEY)")
        cluster.execute("""CREATE TRIGGER notify_change AFTER INSERT ON seats
            FOR EACH ROW EXECUTE FUNCTION triggered_change_notification('changes')""")
        cluster.execute("INSERT INTO seats VALUES (1)")
    except psycopg2.errors.FeatureNotSupported:
        return

    def has_notification():
        listener.poll()
        return bool(listener.notifies)

    wait_until(has_notification, timeout_seconds=15)
    assert len(listener.notifies) == 1, f"{len(listener.notifies)} notifications, expected 1"
