#!/usr/bin/python3
"""At READ COMMITTED, a routine that waited for a row misses a commit that precedes an error of the holder.

Trigger: as in isolation_stale_statement_after_rollback.py, but a statement of the holder fails.
  In the control, the holder rolls back.
Expected: one sale, as on one server.
Actual: two sales.
Cause: PostgreSQL releases the locks at the error, before the dispatcher can await a barrier.
"""

from harness import Cluster, run_reproducer
from lock_release_support import SCHEMA, sell_twice


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.execute(SCHEMA)
        buyers = sell_twice(cluster, "READ COMMITTED", "ROLLBACK" if is_control else "SET work_mem = 'invalid'")
    return buyers == ["A"], f"buyers of the only seat: {buyers}"


run_reproducer(reproduce)
