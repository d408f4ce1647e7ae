#!/usr/bin/python3
"""An index on age() must find a row that a routine has inserted under its own TimeZone.

Promise: SQL behaves as on one server.
Trigger: a session in Europe/Berlin calls a function with SET TimeZone = 'UTC', which inserts a row. A session in UTC
  then searches for it. In the control, the caller is in UTC too.
Expected: an index scan finds the row, because the INSERT and the query ran in the same time zone.
Cause of the bug: replicas computed all index entries under the TimeZone at the commit.
"""

from harness import Cluster, execute, run_reproducer

START, END = "timestamptz '2027-02-28 23:30+00'", "timestamptz '2027-03-30 00:30+00'"


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        writer, reader = cluster.connect(), cluster.connect()
        execute(writer, f"""
            CREATE TABLE passes (id int PRIMARY KEY, starts_at timestamptz, ends_at timestamptz);
            CREATE INDEX ON passes (age(ends_at, starts_at));
            CREATE FUNCTION insert_pass() RETURNS void LANGUAGE sql SET TimeZone = 'UTC'
              AS $$INSERT INTO passes VALUES (1, {START}, {END})$$""")
        if not is_control:
            execute(writer, "SET TimeZone = 'Europe/Berlin'")
        execute(writer, "SELECT insert_pass()")
        execute(reader, "SET enable_seqscan = off")
        rows = execute(reader, f"SELECT id FROM passes WHERE age(ends_at, starts_at) = age({END}, {START})")
    return rows == [(1,)], f"expected [(1,)], got {rows}"


run_reproducer(reproduce)
