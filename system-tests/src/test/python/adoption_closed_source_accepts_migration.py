#!/usr/bin/python3
"""After the cutover, the source still commits a superuser's migration, which the cluster never receives.

Class: hole. Promise: O27 (after the cutover the source refuses writes).
Trigger: a migration tool connects to the old address as a superuser, with a driver that sends BEGIN READ WRITE.
  It creates a table and inserts a row. The control sends a plain BEGIN.
Expected: 25006.
Actual: the transaction commits.
Cause: refuse-source-writes.sql creates triggers on the published tables, but no event trigger that refuses DDL.
"""

import psycopg2

from adoption_support import Source, run_import
from harness import Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute("CREATE TABLE tickets (id int PRIMARY KEY)")
        exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=60")
        if exit_code != 0:
            raise RuntimeError(f"--cutover exited with {exit_code}: {output}")
        try:
            source.execute(f"""BEGIN {'' if is_control else 'READ WRITE'};
                CREATE TABLE refunds (id int); INSERT INTO refunds VALUES (1); COMMIT""")
        except psycopg2.errors.ReadOnlySqlTransaction as error:
            return True, f"refused: {error}"
        return False, f"the closed source committed refunds={source.execute('SELECT id FROM refunds')}"


run_reproducer(reproduce)
