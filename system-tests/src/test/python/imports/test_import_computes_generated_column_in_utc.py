"""`import` copies a table above 8 MB whose stored generated column depends on the time zone.

Trigger: the source's time zone is not UTC, and a table above 8 MB has such a column.

Former cause: the session that loads a piped table, and so computes its generated columns, ran in UTC. The check passed, and after
the whole copy the import failed its comparison. pg_restore loads the small tables in the database's time zone.
"""

from support.cluster import Cluster
from support.imports import Source, run_import

SCHEMA = """
    CREATE TABLE passes (id int PRIMARY KEY, starts_at timestamptz, ends_at timestamptz, note text,
        duration interval GENERATED ALWAYS AS (age(ends_at, starts_at)) STORED);
    INSERT INTO passes SELECT id, '2030-03-01', '2030-04-01', repeat('x', 1000) FROM generate_series(1, %s) id"""


def check_import(row_count):
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster, {"timezone": "Europe/Berlin"}) as source:
        source.execute(SCHEMA, (row_count,))
        exit_code, output = run_import(cluster, source)
        if "Everything else can be replicated" not in output:
            raise RuntimeError(f"the check has not passed: {output}")
        assert exit_code == 0, output.splitlines()[-2:]
        assert cluster.retry_transaction("SELECT DISTINCT duration::text FROM passes") == [("1 mon",)]


def test_large_table_is_imported():
    check_import(10_000)


def test_control_with_small_table():
    check_import(1000)
