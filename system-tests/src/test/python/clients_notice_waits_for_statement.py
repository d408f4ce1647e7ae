#!/usr/bin/python3
"""A notice reaches the client only when its statement ends.

Trigger: a routine raises a notice and keeps running. In the control, it ends at once.
Expected: the notice arrives while the routine runs, as on one server.
Actual: nothing arrives before the routine's result.
Cause: ReplyCollector buffers the output of a run, so that the dispatcher can still retry it.
"""

import contextlib

from clients_support import WireConnection
from harness import Cluster, run_reproducer

NOTICE_TIMEOUT_SECONDS = 5
ROUTINE_SECONDS = 60


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        cluster.wait_for_replica(1)
        with contextlib.closing(WireConnection(port)) as connection:
            sleep_seconds = 0 if is_control else ROUTINE_SECONDS
            connection.send_query(f"DO $$BEGIN RAISE NOTICE 'started'; PERFORM pg_sleep({sleep_seconds}); END$$")
            connection.socket.settimeout(NOTICE_TIMEOUT_SECONDS)
            try:
                message_type, body = connection.read_message()
            except TimeoutError:
                return False, "no notice while its routine runs"
            finally:
                connection.send_cancel_request()
    if message_type != b"N":
        raise RuntimeError(f"expected a NoticeResponse, got {message_type} {body}")
    return True, "the notice has arrived"


run_reproducer(reproduce)
