"""After the cutover, the source still commits a superuser's migration, which the cluster never receives.

Trigger: a migration tool connects to the old address as a superuser, with a driver that sends BEGIN READ WRITE. It
  creates a table and inserts a row.
Expected: 25006.
Former cause: refuse-source-writes.sql creates triggers on the published tables, but no event trigger that refuses DDL.
"""

import psycopg2
import pytest

from support.imports import Source, run_import


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_closed_source_accepts_migration(cluster):
    with Source(cluster) as source:
        source.execute("CREATE TABLE tickets (id int PRIMARY KEY)")
        exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=60")
        if exit_code != 0:
            raise RuntimeError(f"--cutover exited with {exit_code}: {output}")
        try:
            source.execute("""BEGIN READ WRITE;
                CREATE TABLE refunds (id int); INSERT INTO refunds VALUES (1); COMMIT""")
        except psycopg2.errors.ReadOnlySqlTransaction:
            return
        pytest.fail(f"the closed source committed refunds={source.execute('SELECT id FROM refunds')}")
