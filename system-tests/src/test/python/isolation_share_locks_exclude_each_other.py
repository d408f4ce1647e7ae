#!/usr/bin/python3
"""At snapshot isolation, two table locks in SHARE mode exclude each other.

Class: other. Promise: S1.
Trigger: two transactions lock one table in SHARE mode, the second with NOWAIT. The control runs them at READ COMMITTED.
Cause: FenceRequest gives SHARE the same exclusive fence as the stronger modes.
"""

import psycopg2.errors

from harness import Cluster, execute, retry_transaction, run_reproducer


def reproduce(launcher, port, is_control):
    level = "READ COMMITTED" if is_control else "REPEATABLE READ"
    with Cluster(launcher, port, replicas=1, dispatchers=1, settings={"dispatcher.fence_idle_timeout_ms": 600_000}) as cluster:
        cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY)")
        first, second = cluster.connect(), cluster.connect()
        statement = f"BEGIN ISOLATION LEVEL {level}; LOCK TABLE seats IN SHARE MODE"
        retry_transaction(first, statement)
        try:
            retry_transaction(second, f"{statement} NOWAIT")
        except psycopg2.errors.LockNotAvailable:
            return False, "the second SHARE lock got 55P03"
        for connection in (first, second):
            execute(connection, "COMMIT")
        return True, "both holders committed"


run_reproducer(reproduce)
