"""One commit with many notifications blocks a dispatcher with many listeners, and its other sessions lose their locks.

Trigger: 300 sessions LISTEN on one channel, and a bulk UPDATE of 20,000 rows fires a row trigger with pg_notify. No fault.
The listeners read promptly, and each gets 0.4 MB, far below the limit of 16 MB.

Effect: each event loop of the dispatcher runs one task for 10 s or more, at about 10 microseconds for each listener and
notification. Every other session of that dispatcher hangs meanwhile. After 3 s the certifiers and the home take it for dead:
sessions with an advisory lock are disconnected, and open transactions with row locks get 40001.

Cause: NotificationHub.publish delivers all notifications of a version to all subscribers without yielding. For each pair,
NotificationQueue.onNotification calls ClientConnection.processInput, which writes and flushes the socket: one system call for
each notification and listener. It also copies the map of subscribers for each notification.
"""

import contextlib
import selectors
import threading

import psycopg2

from support.cluster import Cluster
from support.known_issues import known_issue
from support.sql import StatementLoop, execute, find_error
from support.waiting import wait_until
from support.wire import WireConnection

LISTENER_COUNT = 300
ROW_COUNT = 20_000
# The type, the length, the sender, the channel and a payload of six digits.
NOTIFICATION_BYTES = 9 + len("seats") + 1 + 7


class Listeners(threading.Thread):
    """Sessions that listen on `channel`, and read whatever arrives."""

    def __init__(self, port, channel):
        super().__init__(daemon=True)
        self.byte_count = 0
        self.stop_event = threading.Event()
        self.selector = selectors.DefaultSelector()
        self.connections = [WireConnection(port) for _ in range(LISTENER_COUNT)]
        for connection in self.connections:
            connection.execute(f"LISTEN {channel}")
            self.selector.register(connection.socket, selectors.EVENT_READ)
        self.start()

    def run(self):
        while not self.stop_event.wait(0.02):
            for key, _ in self.selector.select(0.2):
                self.byte_count += len(key.fileobj.recv(1 << 20))

    def close(self):
        self.stop_event.set()
        self.join()
        for connection in self.connections:
            connection.close()


def run_bulk_update(listened_channel):
    with Cluster(dispatchers=1, settings={"dispatcher.event_loops": 2}) as cluster, contextlib.ExitStack() as stack:
        cluster.execute(f"""
            CREATE TABLE seats (id int PRIMARY KEY, price int);
            INSERT INTO seats SELECT 100000 + generate_series(1, {ROW_COUNT}), 10;
            CREATE TABLE orders (id int PRIMARY KEY);
            INSERT INTO orders VALUES (1);
            CREATE FUNCTION notify_seat() RETURNS trigger LANGUAGE plpgsql
              AS $$ BEGIN PERFORM pg_notify('seats', NEW.id::text); RETURN NULL; END $$;
            CREATE TRIGGER notify_seat AFTER UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION notify_seat()""")
        listeners = stack.enter_context(contextlib.closing(Listeners(cluster.port, listened_channel)))
        advisory_holder, row_holder, reader = (stack.enter_context(contextlib.closing(cluster.connect())) for _ in range(3))
        execute(advisory_holder, "SELECT pg_advisory_lock(7)")
        execute(row_holder, "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM orders FOR UPDATE")
        read_loop = StatementLoop(reader, "SELECT id FROM orders")
        with contextlib.suppress(psycopg2.Error):
            cluster.execute("UPDATE seats SET price = 11")
        expected_bytes = LISTENER_COUNT * ROW_COUNT * NOTIFICATION_BYTES if listened_channel == "seats" else 0
        assert wait_until(lambda: listeners.byte_count >= expected_bytes, 100)
        max_read_seconds = read_loop.stop()
        errors = [find_error(advisory_holder, "SELECT 1"), find_error(row_holder, "COMMIT")]
        assert errors == [None, None], (
            f"the holders of an advisory and a row lock got {errors}, and an unrelated read took {max_read_seconds:.1f} s")


@known_issue("the holders of an advisory and a row lock got", race="the effect depends on the speed of the machine")
def test_other_sessions_keep_their_locks():
    run_bulk_update("seats")


def test_control_with_listeners_of_another_channel():
    run_bulk_update("events")
