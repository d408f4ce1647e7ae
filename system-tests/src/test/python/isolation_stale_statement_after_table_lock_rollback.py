#!/usr/bin/python3
"""At READ COMMITTED, a routine that waited for a lock must see the commits that precede its holder's ROLLBACK.

Trigger: as in isolation_stale_statement_after_rollback.py, but the holder runs LOCK TABLE or FOR UPDATE at snapshot
  isolation, outside the home. In the control, it uses READ COMMITTED.
Expected: one sale, as on one server.
Cause: only the rollback of an attempt at home awaited a barrier.
"""

from harness import Cluster, run_reproducer
from lock_release_support import SCHEMA, sell_twice

LOCK_STATEMENTS = ["LOCK TABLE shows IN EXCLUSIVE MODE", "TABLE shows FOR UPDATE"]


def reproduce(launcher, port, is_control):
    level = "READ COMMITTED" if is_control else "REPEATABLE READ"
    with Cluster(launcher, port, replicas=2, dispatchers=1) as cluster:
        cluster.execute(SCHEMA)
        buyers = [sell_twice(cluster, level, "ROLLBACK", sql) for sql in LOCK_STATEMENTS]
    return all(names == ["A"] for names in buyers), f"buyers of the only seat: {buyers}"


run_reproducer(reproduce)
