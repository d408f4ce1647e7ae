"""One commit with 110 MB of notifications makes a dispatcher exit with OutOfMemoryError, although nobody listens on their
channel.

Trigger: each of a dispatcher's 8 event loops has a session that listens on any channel. One transaction sends 15,000
notifications of 7,900 bytes to another channel, which the replica's budget admits with the same heap. No fault.

Effect: the commit succeeds, and the dispatcher exits with code 3. All of its sessions end.

Cause: each event loop has its own NotificationHub, whose stream (CertifierClient.subscribeToNotifications) receives and
decodes all notifications of a version at once, for all channels, without a Reservation. Only the queues of the sessions are
counted.
"""

import contextlib

from support.cluster import Cluster
from support.known_issues import known_issue
from support.nodes import get_process_id, read_log
from support.sql import execute
from support.waiting import wait_until

LOOP_COUNT = 8
OBSERVATION_SECONDS = 15


def send_notifications(has_listeners):
    with Cluster(settings={"dispatcher.event_loops": LOOP_COUNT}, java_options="-Xmx1g") as cluster, \
            contextlib.ExitStack() as stack:
        for _ in range(2 * LOOP_COUNT):
            session = stack.enter_context(contextlib.closing(cluster.connect()))
            execute(session, "LISTEN jobs" if has_listeners else "SELECT 1")
        cluster.retry_transaction("SELECT count(pg_notify('audit', rpad(id::text, 7900, 'x'))) FROM generate_series(1, 15000) id",
                                  dispatcher=2)
        has_exited = wait_until(lambda: not get_process_id(cluster, "dispatcher-1"), OBSERVATION_SECONDS)
        assert not has_exited, f"dispatcher-1 has exited: {read_log(cluster, 'dispatcher-1').splitlines()[-1]}"


@known_issue("dispatcher-1 has exited: .*OutOfMemoryError",
             race="the event loops must decode the notifications at the same time")
def test_dispatcher_survives_large_notifications():
    send_notifications(has_listeners=True)


def test_control_without_listeners():
    send_notifications(has_listeners=False)
