"""A routine runs a query with a stored ctid, whose text comes from data, and deletes another row.

Trigger: a ctid is stored on one replica, in a query or beside one. A routine executes that query on another replica.
Expected: 0A000. A stored query that selects its own ctid runs.
Former cause: only the code of routines was analyzed. See DynamicAddressCheck.java.
"""

import contextlib

import pytest

from support.sql import execute, execute_all, try_execute

CREATE_TABLES_SQL = """
    CREATE TABLE seats (id int PRIMARY KEY);
    CREATE TABLE bookmarks (address tid);
    CREATE TABLE jobs (query text, argument text)"""

CREATE_FUNCTION_SQL = """
    CREATE FUNCTION {schema}.run_job() RETURNS void LANGUAGE plpgsql AS $$
    DECLARE
        job jobs := (SELECT jobs FROM jobs);
        query text := 'SELECT';
        seat record;
    BEGIN
        {body};
    END $$"""

LITERAL_QUERY = "format('DELETE FROM seats WHERE ctid = %L', ctid)"
SPLICE_SQL = """
    SELECT ctid INTO seat FROM seats WHERE id = 4;
    EXECUTE format('DELETE FROM %s WHERE ctid = %L', 'seats'::regclass, seat.ctid)"""

pytestmark = pytest.mark.cluster(dispatchers=1)


def run_job(cluster, query_expression, body, schema="public"):
    """Stores a job for seat 1 on one replica, and runs it on the other. Returns its SQLSTATE and the remaining seats."""
    with contextlib.closing(cluster.connect(replica=1)) as connection:
        # The origin rolls a transaction back before it applies it, so its tuple ids differ.
        execute_all(connection, CREATE_TABLES_SQL, "INSERT INTO seats VALUES (1), (2)",
                    f"INSERT INTO jobs SELECT {query_expression}, ctid::text FROM seats WHERE id = 1",
                    "INSERT INTO bookmarks SELECT ctid FROM seats WHERE id = 1", "INSERT INTO seats VALUES (3), (4)")
    with contextlib.closing(cluster.connect(replica=2)) as connection:
        execute(connection, CREATE_FUNCTION_SQL.format(schema=schema, body=body))
        sqlstate = try_execute(connection, f"SELECT {schema}.run_job()")[1]
        return sqlstate, execute(connection, "SELECT array_agg(id ORDER BY id) FROM seats")[0][0]


@pytest.mark.parametrize("query_expression, body, schema", [
    (LITERAL_QUERY, "EXECUTE job.query", "public"),
    (LITERAL_QUERY, "EXECUTE job.query", "pg_temp"),
    (LITERAL_QUERY, f"{SPLICE_SQL}; SELECT jobs.query INTO query FROM jobs; EXECUTE query", "public"),
    ("format('ctid = %L', ctid)", f"{SPLICE_SQL}; EXECUTE 'DELETE FROM seats WHERE ' || job.query", "public"),
    ("'ctid'", "EXECUTE format('DELETE FROM seats WHERE %I = %L', job.query, job.argument)", "public"),
    ("'DELETE FROM seats USING bookmarks WHERE seats.ctid = address'", "EXECUTE job.query", "public"),
    ("'DELETE FROM seats WHERE ctid = $1'", "EXECUTE job.query USING (TABLE bookmarks)", "public")])
def test_stored_ctid_is_refused(shared_cluster, query_expression, body, schema):
    assert run_job(shared_cluster, query_expression, body, schema) == ("0A000", [1, 2, 3, 4])


@pytest.mark.parametrize("query_expression, body, expected_ids", [
    ("'DELETE FROM seats WHERE ctid IN (SELECT ctid FROM seats WHERE id = 1)'", "EXECUTE job.query", [2, 3, 4]),
    ("format('DELETE FROM seats WHERE %L ~= point(id, 1)', point(1, 1))", "EXECUTE job.query", [2, 3, 4]),
    ("'seats'", f"EXECUTE 'DELETE FROM ' || job.query || ' WHERE id = 1'; {SPLICE_SQL}", [2, 3])])
def test_selected_ctid_is_accepted(shared_cluster, query_expression, body, expected_ids):
    assert run_job(shared_cluster, query_expression, body) == (None, expected_ids)
