"""Waiters for an advisory lock use all connections, so that its holder cannot release it.

Trigger: with postgres.max_connections = 20, 30 sessions wait in a routine that sets statement_timeout.
Expected: pg_advisory_unlock and all waiters succeed.
Former cause: LockCallHandler.awaitLock does not suspend a batch whose execution limit a function has changed.
"""

import collections
import concurrent.futures
import time

import pytest

from support.sql import execute, find_error


def get_outcome(connection, sql):
    error = find_error(connection, sql)
    return error[:5] if error else "success"


@pytest.mark.cluster(replicas=1, dispatchers=1, settings={"postgres.max_connections": 20})
def test_advisory_waiters_block_unlock(cluster):
    set_clause = "SET statement_timeout = '60s'"
    cluster.execute(f"CREATE FUNCTION acquire_lock() RETURNS void LANGUAGE plpgsql {set_clause} "
                    "AS 'BEGIN PERFORM pg_advisory_xact_lock(1); END'")
    holder = cluster.connect()
    execute(holder, "SELECT pg_advisory_lock(1)")
    waiters = [cluster.connect() for _ in range(30)]
    with concurrent.futures.ThreadPoolExecutor(len(waiters)) as executor:
        results = executor.map(lambda waiter: get_outcome(waiter, "SELECT acquire_lock()"), waiters)
        try:
            time.sleep(3)
            outcome = get_outcome(holder, "SELECT pg_advisory_unlock(1)")
        finally:
            holder.close()
    assert outcome == "success", f"pg_advisory_unlock: {outcome}; waiters: {dict(collections.Counter(results))}"
