"""Transaction_timeout does not end a wait for an advisory lock.

It needs PostgreSQL 17 or later, from LAZYREP_POSTGRES_BIN or PATH.
Trigger: a session with SET transaction_timeout calls pg_advisory_lock for a lock that another session holds.
Expected: 25P04 after the timeout.
Former cause: LockCallHandler.awaitLock waits at the dispatcher without a backend, and TrackedSetting lacks this
  parameter.
"""

import os

import pytest

from support.cluster import Cluster
from support.sql import execute
from support.wire import WireConnection

RESPONSE_TIMEOUT_SECONDS = 60


def test_lock_wait_ignores_transaction_timeout():
    parameter_name, expected_state = ("transaction_timeout", "25P04")
    bin_directory = os.environ.get("LAZYREP_POSTGRES_BIN")
    settings = {"postgres.bin_directory": bin_directory} if bin_directory else {}
    with Cluster(replicas=1, dispatchers=1, settings=settings) as cluster:
        holder = cluster.connect()
        execute(holder, "SELECT pg_advisory_lock(1)")
        waiter = WireConnection(cluster.port, timeout_seconds=RESPONSE_TIMEOUT_SECONDS)
        reply = waiter.run_query(f"SET {parameter_name} = '1s'")
        if reply.sql_state:
            raise RuntimeError(f"SET {parameter_name} failed on server_version={holder.server_version}: {reply}")
        try:
            reply = waiter.run_query("SELECT pg_advisory_lock(1)")
        except TimeoutError:
            pytest.fail(f"no reply within {RESPONSE_TIMEOUT_SECONDS} s with {parameter_name}=1s")
    assert reply.sql_state == expected_state, f"sql_state={reply.sql_state}, expected {expected_state}"
