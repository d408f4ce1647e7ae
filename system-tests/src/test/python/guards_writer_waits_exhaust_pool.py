#!/usr/bin/python3
"""Sessions that wait with a lock_timeout for a table's open writer must not stop the work on other tables.

Promise: B4 and S16.
Trigger: with 20 connections, 30 sessions with a lock_timeout run LOCK TABLE behind one open writer. In the control,
  they have no lock_timeout.
Cause: each polled pg_locks on a backend of its own, where LockWaiterQueue saw no lock waiter.
Expected: a write of another table succeeds.
"""

import concurrent.futures
import time

from harness import Cluster, execute, run_reproducer
from isolation_support import try_execute

WAITER_COUNT = 30


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1, settings={"postgres.max_connections": 20}) as cluster:
        cluster.execute("CREATE TABLE seats (id int PRIMARY KEY); CREATE TABLE visits (id int PRIMARY KEY)")
        writer, visitor, *waiters = [cluster.connect() for _ in range(WAITER_COUNT + 2)]
        for waiter in waiters:
            execute(waiter, f"SET lock_timeout = '{0 if is_control else 30}s'")
        execute(writer, "BEGIN; INSERT INTO seats VALUES (1)")
        with concurrent.futures.ThreadPoolExecutor(WAITER_COUNT) as executor:
            for waiter in waiters:
                executor.submit(try_execute, waiter, "BEGIN; LOCK TABLE seats; COMMIT")
            time.sleep(3)
            _, sqlstate = try_execute(visitor, "INSERT INTO visits VALUES (1)")
            execute(writer, "ROLLBACK")
    return sqlstate is None, f"SQLSTATE of a write of another table: {sqlstate}"


run_reproducer(reproduce)
