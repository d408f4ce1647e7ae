#!/usr/bin/python3
"""At READ COMMITTED, a routine that waited for a lock must see the commits that precede an error of the holder.

Trigger: as in isolation_stale_statement_after_rollback.py, but a statement of the holder fails in PostgreSQL or in
  the dispatcher. In the control, the holder commits.
Expected: one sale, as on one server.
Cause: the error released the locks before the replica had applied a new barrier.
"""

from harness import Cluster, run_reproducer
from lock_release_support import SCHEMA, sell_twice

# The holder's isolation level, and its failing statement.
CASES = [
    ("READ COMMITTED", "SET work_mem = 'invalid'"),
    ("READ COMMITTED", "RELEASE missing"),
    ("REPEATABLE READ", "INSERT INTO shows VALUES (1)"),
]


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=2, dispatchers=1) as cluster:
        cluster.execute(SCHEMA)
        buyers = [sell_twice(cluster, level, "COMMIT" if is_control else sql, "TABLE shows FOR UPDATE")
                  for level, sql in CASES]
    return all(names == ["A"] for names in buyers), f"buyers of the only seat: {buyers}"


run_reproducer(reproduce)
