#!/usr/bin/python3
"""At READ COMMITTED, a routine that waited for a row must see the commits that precede its holder's ROLLBACK.

Promise: each statement at READ COMMITTED is fresh. Code that locks, counts and inserts cannot oversell.
Trigger: a client locks a row on one connection, sells the last seat on another replica, and rolls the first connection
  back. A function waits for that row, counts and inserts. Its replica's applier is paused for 1 s. In the control,
  the holder commits.
Expected: one sale, as on one server.
"""

from harness import Cluster, run_reproducer
from lock_release_support import SCHEMA, sell_twice

RELEASE_STATEMENTS = ["ROLLBACK", "ROLLBACK TO start", None]


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.execute(SCHEMA)
        buyers = {sql: sell_twice(cluster, "READ COMMITTED", "COMMIT" if is_control else sql)
                  for sql in RELEASE_STATEMENTS}
    return all(names == ["A"] for names in buyers.values()), f"buyers of the only seat: {buyers}"


run_reproducer(reproduce)
