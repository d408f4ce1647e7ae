#!/usr/bin/python3
"""A schema change with a lock_timeout must get 55P03 behind an open writer of its table, and not abort that writer.

Promise: S1 and S10.
Trigger: a table has an open writer on replica-1, and a session with a lock_timeout alters it on replica-2. In the
  control, both use replica-1.
Cause: the statement sees only the locks of its own replica.
Expected: ALTER TABLE gets 55P03, and the writer commits.
"""

from harness import Cluster, execute, run_reproducer
from isolation_support import try_execute


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.execute("CREATE TABLE shows (id int PRIMARY KEY, sold int); INSERT INTO shows VALUES (1, 0)")
        for replica in 1, 2:
            cluster.wait_for_replica(replica)
        writer, migration = cluster.connect(replica=1), cluster.connect(replica=1 if is_control else 2)
        execute(migration, "SET lock_timeout = '500ms'")
        execute(writer, "BEGIN; SELECT clock_timestamp(); UPDATE shows SET sold = 1")
        sqlstates = [try_execute(migration, "ALTER TABLE shows ADD name text")[1], try_execute(writer, "COMMIT")[1]]
    return sqlstates == ["55P03", None], f"SQLSTATEs of ALTER TABLE and the writer's COMMIT: {sqlstates}"


run_reproducer(reproduce)
