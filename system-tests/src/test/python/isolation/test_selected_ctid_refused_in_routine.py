"""A DO block that deletes rows by the ctid values that it has just selected must not get 0A000.

Promise: a routine can use a ctid that the same statement selects (docs/sql.md).
Trigger: the value reaches its tid variable through a query text in a variable, ARRAY(WITH ...), a column alias list,
  unnest, an aggregate's default column name, or SELECT INTO with two leading targets.
Expected: each block deletes the row.
Former cause: an analysis of the text did not follow these forms, and counted their values as stored.
"""

import pytest

from support.sql import execute, try_execute

SELECT_ADDRESSES = "addresses := ARRAY(SELECT ctid FROM events)"
ASSIGNMENTS = {
    "query variable": "query_text := format('SELECT array_agg(ctid) FROM %I', 'events'); "
                      "EXECUTE query_text INTO addresses",
    "WITH": "addresses := ARRAY(WITH batch AS (SELECT ctid, id FROM events) SELECT ctid FROM batch WHERE id > 0)",
    "alias list": "SELECT array_agg(row_id) INTO addresses FROM (SELECT ctid FROM events) batch (row_id)",
    "unnest": f"{SELECT_ADDRESSES}; FOR address IN SELECT * FROM unnest(addresses) LOOP NULL; END LOOP",
    "aggregate": "SELECT min(ctid) INTO entry FROM events; address := entry.min",
    "leading INTO": "SELECT INTO address, event_id ctid, id FROM events",
}


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_selected_ctid_refused_in_routine(shared_cluster):
    failures = {}
    connection = shared_cluster.connect()
    execute(connection, "CREATE TABLE events (id int PRIMARY KEY)")
    for name, assignment in (ASSIGNMENTS).items():
        execute(connection, "INSERT INTO events VALUES (1) ON CONFLICT DO NOTHING")
        _, error = try_execute(connection, f"""
            DO $$ DECLARE addresses tid[]; address tid; query_text text; entry record; event_id int;
            BEGIN {assignment}; DELETE FROM events WHERE ctid = ANY (addresses) OR ctid = address; END $$""")
        if error or execute(connection, "TABLE events"):
            failures[name] = error
    assert not failures, f"SQLSTATE of each block that deleted no row: {failures}"
