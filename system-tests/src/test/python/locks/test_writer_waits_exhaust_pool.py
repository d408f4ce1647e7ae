"""Sessions that wait with a lock_timeout for a table's open writer must not stop the work on other tables.

Trigger: with 20 connections, 30 sessions with a lock_timeout run LOCK TABLE behind one open writer.
Former cause: each polled pg_locks on a backend of its own, where LockWaiterQueue saw no lock waiter.
Expected: a write of another table succeeds.
"""

import concurrent.futures
import time

import pytest

from support.sql import execute, try_execute

WAITER_COUNT = 30


@pytest.mark.cluster(replicas=1, dispatchers=1, settings={"postgres.max_connections": 20})
def test_writer_waits_exhaust_pool(cluster):
    cluster.execute("CREATE TABLE seats (id int PRIMARY KEY); CREATE TABLE visits (id int PRIMARY KEY)")
    writer, visitor, *waiters = [cluster.connect() for _ in range(WAITER_COUNT + 2)]
    for waiter in waiters:
        execute(waiter, "SET lock_timeout = '30s'")
    execute(writer, "BEGIN; INSERT INTO seats VALUES (1)")
    with concurrent.futures.ThreadPoolExecutor(WAITER_COUNT) as executor:
        for waiter in waiters:
            executor.submit(try_execute, waiter, "BEGIN; LOCK TABLE seats; COMMIT")
        time.sleep(3)
        _, sqlstate = try_execute(visitor, "INSERT INTO visits VALUES (1)")
        execute(writer, "ROLLBACK")
    assert sqlstate is None, f"SQLSTATE of a write of another table: {sqlstate}"
