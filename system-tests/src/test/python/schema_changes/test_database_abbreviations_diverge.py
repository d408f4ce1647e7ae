"""After ALTER DATABASE SET timezone_abbreviations and one restart, replicas store different generated values.

Trigger: a stored generated column with AT TIME ZONE 'IST', and the database default timezone_abbreviations = 'India'.
  Replica 1 restarts, and a client inserts a row.
Expected: every replica stores the value that RETURNING gave, 17:30.
Former cause: lazyrep_internal.is_repeatable (repeatability.sql) accepts timezone(text, timestamptz), so each applier
  computes the column again. Connector.connectAsSuperuser does not override timezone_abbreviations, so an applier has
  the database default of the time when it connected.
"""

import pytest

from support.replicas import check_replicas, read_replicas
from support.sql import execute_until_error, format_error


@pytest.mark.cluster(dispatchers=1)
def test_database_abbreviations_diverge(cluster):
    error = execute_until_error(
        cluster.connect(),
        "ALTER DATABASE lazyrep SET timezone_abbreviations = 'India'",
        """CREATE TABLE shows (id int PRIMARY KEY, starts_at timestamptz,
               local_time timestamp GENERATED ALWAYS AS (starts_at AT TIME ZONE 'IST') STORED)""")
    if error:
        pytest.fail(f"refused: {format_error(error)}")
    read_replicas(cluster, "SELECT id FROM shows")
    cluster.run_command("cluster", "stop-node", "replica-1")
    cluster.run_command("cluster", "start-node", "replica-1")
    read_replicas(cluster, "SELECT id FROM shows")
    returned_rows = cluster.execute("INSERT INTO shows VALUES (1, '2027-02-01 12:00+00') RETURNING local_time::text")
    check_replicas(cluster, "SELECT local_time::text FROM shows", returned_rows)
