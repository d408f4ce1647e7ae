"""A notice reaches the client only when its statement ends.

Trigger: a routine raises a notice and keeps running.
Expected: the notice arrives while the routine runs, as on one server.
Actual: nothing arrives before the routine's result.
Cause: ReplyCollector buffers the output of a run, so that the dispatcher can still retry it.
"""

import contextlib

import pytest

from support.cluster import Cluster
from support.known_issues import known_issue
from support.wire import WireConnection

NOTICE_TIMEOUT_SECONDS = 5
ROUTINE_SECONDS = 60


@known_issue("no notice while its routine runs")
def test_notice_waits_for_statement():
    with Cluster(replicas=1, dispatchers=1) as cluster:
        cluster.wait_for_replica(1)
        with contextlib.closing(WireConnection(cluster.port)) as connection:
            sleep_seconds = ROUTINE_SECONDS
            connection.send_query(f"DO $$BEGIN RAISE NOTICE 'started'; PERFORM pg_sleep({sleep_seconds}); END$$")
            connection.socket.settimeout(NOTICE_TIMEOUT_SECONDS)
            try:
                message_type, body = connection.read_message()
            except TimeoutError:
                pytest.fail("no notice while its routine runs")
            finally:
                connection.send_cancel_request()
    if message_type != b"N":
        raise RuntimeError(f"expected a NoticeResponse, got {message_type} {body}")
