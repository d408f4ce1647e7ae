"""An index on age() must find a row that a routine has inserted under its own TimeZone.

Promise: SQL behaves as on one server.
Trigger: a session in Europe/Berlin calls a function with SET TimeZone = 'UTC', which inserts a row. A session in UTC
  then searches for it.
Expected: an index scan finds the row, because the INSERT and the query ran in the same time zone.
Former cause: replicas computed all index entries under the TimeZone at the commit.
"""

import pytest

from support.sql import execute

START, END = "timestamptz '2027-02-28 23:30+00'", "timestamptz '2027-03-30 00:30+00'"


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_index_ignores_time_zone_of_routine(shared_cluster):
    writer, reader = shared_cluster.connect(), shared_cluster.connect()
    execute(writer, f"""
        CREATE TABLE passes (id int PRIMARY KEY, starts_at timestamptz, ends_at timestamptz);
        CREATE INDEX ON passes (age(ends_at, starts_at));
        CREATE FUNCTION insert_pass() RETURNS void LANGUAGE sql SET TimeZone = 'UTC'
          AS $$INSERT INTO passes VALUES (1, {START}, {END})$$""")
    execute(writer, "SET TimeZone = 'Europe/Berlin'")
    execute(writer, "SELECT insert_pass()")
    execute(reader, "SET enable_seqscan = off")
    rows = execute(reader, f"SELECT id FROM passes WHERE age(ends_at, starts_at) = age({END}, {START})")
    assert rows == [(1,)], f"expected [(1,)], got {rows}"
