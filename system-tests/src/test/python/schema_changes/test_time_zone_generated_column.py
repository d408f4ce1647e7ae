"""A stored generated column with age() changes after its commit, and can differ between replicas.

Trigger: GENERATED ALWAYS AS (age(ends_at, starts_at)) STORED, and TimeZone = 'Europe/Berlin'. Row 1 is a plain INSERT.
  Row 2 is inserted at READ COMMITTED, which commits in place.
Expected: every replica stores the value that RETURNING gave, "1 mon".
Former cause: lazyrep_internal.is_repeatable (repeatability.sql) accepts age(timestamptz, timestamptz), which depends on
  TimeZone, so list_copied_columns omits the column and the applier computes it in UTC.
"""

import pytest

from support.replicas import check_replicas
from support.sql import execute, execute_until_error, format_error

INSERT = "INSERT INTO passes VALUES (%s, '2027-02-01', '2027-03-01') RETURNING id, duration::text"


@pytest.mark.cluster(dispatchers=1)
def test_time_zone_generated_column(shared_cluster):
    connection = shared_cluster.connect()
    error = execute_until_error(connection, """
        CREATE TABLE passes (id int PRIMARY KEY, starts_at timestamptz, ends_at timestamptz,
            duration interval GENERATED ALWAYS AS (age(ends_at, starts_at)) STORED)""")
    if error:
        pytest.fail(f"refused: {format_error(error)}")
    execute(connection, "SET TimeZone = 'Europe/Berlin'")
    returned_rows = execute(connection, INSERT, [1])
    execute(connection, "BEGIN ISOLATION LEVEL READ COMMITTED")
    returned_rows += execute(connection, INSERT, [2])
    execute(connection, "COMMIT")
    check_replicas(shared_cluster, "SELECT id, duration::text FROM passes ORDER BY id", returned_rows)
