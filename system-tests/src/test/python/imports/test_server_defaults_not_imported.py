"""An import silently drops the defaults in the source's postgresql.conf, such as the time zone.

Trigger: the source sets timezone and datestyle in postgresql.conf. initdb writes both there, from the machine's time
  zone and locale.
Expected: the import keeps each setting.
Former cause: source-roles.sql and source-differences.sql read only pg_db_role_setting, not pg_settings or
  pg_file_settings. ServerConfiguration.createParameters fixes the cluster's values.
"""

import pytest

from support.imports import Source, run_import

SETTINGS = {"timezone": "Europe/Berlin", "datestyle": "ISO, DMY", "shop.region": "north"}
QUERIES = {"shop.region": "SELECT current_setting('shop.region', true)",
           "timezone": "SELECT (timestamptz '2030-06-15 20:00' AT TIME ZONE 'UTC')::text",
           "datestyle": "SELECT to_char(date '01.02.2030', 'YYYY-MM-DD')"}


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_server_defaults_not_imported(cluster):
    with Source(cluster, settings=SETTINGS) as source:
        source.execute("CREATE TABLE concerts (id int PRIMARY KEY); INSERT INTO concerts VALUES (1)")
        # PGTZ hides the server's time zone from the sessions of the import.
        exit_code, output = run_import(cluster, source, environment={"PGTZ": "Asia/Tokyo"})
        if exit_code != 0:
            raise RuntimeError(output)
        differences = []
        for name, query in QUERIES.items():
            expected, actual = source.execute(query)[0][0], cluster.execute(query)[0][0]
            if actual != expected:
                differences.append(f"{name}: {expected} in the source, {actual} in the cluster")
        assert not differences, f"differences: {differences}"
