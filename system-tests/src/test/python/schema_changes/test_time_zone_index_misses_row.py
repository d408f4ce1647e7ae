"""An index on age() must find a committed row in a session whose TimeZone is not UTC.

Trigger: an index on age(ends_at, starts_at), and an INSERT and a query with TimeZone = 'Europe/Berlin'.
Expected: an index scan finds the row, as it does on one server whose sessions share a time zone. PostgreSQL declares
  age() immutable although it depends on TimeZone, so replicas need the origin's.
"""

import pytest

from support.sql import execute


@pytest.mark.cluster(dispatchers=1)
def test_time_zone_index_misses_row(shared_cluster):
    connection = shared_cluster.connect()
    execute(connection, "SET TimeZone = 'Europe/Berlin'")
    execute(connection, "SET enable_seqscan = off")
    execute(connection, "CREATE TABLE passes (id int PRIMARY KEY, starts_at timestamptz, ends_at timestamptz)")
    execute(connection, "CREATE INDEX ON passes (age(ends_at, starts_at))")
    execute(connection, "INSERT INTO passes VALUES (1, '2027-02-01', '2027-03-01')")
    rows = execute(connection, "SELECT id FROM passes WHERE age(ends_at, starts_at) = '1 month'")
    assert rows == [(1,)], f"expected [(1,)], got {rows}"
