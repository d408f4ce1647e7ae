"""The COMMIT of writes beside a new WITH HOLD cursor has another outcome than on PostgreSQL.

Trigger: no fault. The cursor's query fails when COMMIT runs it, runs only once successfully, calls an advisory lock
  function, or is not scrollable.
Expected: COMMIT stores nothing if the query fails, and the session continues. Otherwise the cursor keeps its columns,
  rows and position.
Former cause: the replica commits the session's local state after the verdict. PostgreSQL runs a held cursor's query only
  in that commit, and a trial before it needed a scrollable cursor.
"""

import pytest

from support.sql import execute, execute_all, try_execute

INSERT_SQL = "INSERT INTO orders VALUES (0)"

CREATE_SCHEMA_SQL = """
    CREATE TABLE orders (id int PRIMARY KEY);
    CREATE DOMAIN seat_code AS varchar(4) NOT NULL;
    CREATE TYPE mood AS ENUM ('calm');
    CREATE TABLE seats (id int, code seat_code, price numeric(6, 2), label text);
    INSERT INTO seats SELECT id, 'A' || id, id, repeat(md5(id::text), 10000) FROM generate_series(1, 3) id"""

pytestmark = pytest.mark.cluster(replicas=2, dispatchers=1)


@pytest.fixture
def connection(shared_cluster):
    new_connection = shared_cluster.connect()
    execute(new_connection, CREATE_SCHEMA_SQL)
    yield new_connection
    new_connection.close()


def commit_cursor(connection, query, *statements, options="NO SCROLL"):
    execute_all(connection, "BEGIN", INSERT_SQL, f"DECLARE report {options} CURSOR WITH HOLD FOR {query}", *statements, "COMMIT")
    assert execute(connection, "TABLE orders") == [(0,)]


@pytest.mark.parametrize("options", ["SCROLL", "NO SCROLL"])
@pytest.mark.parametrize("first_statement", [INSERT_SQL, "LOCK TABLE orders", "SELECT lazyrep.transaction_id()"])
@pytest.mark.parametrize("isolation_level", ["REPEATABLE READ", "READ COMMITTED"])
def test_failing_query_rolls_back(connection, isolation_level, first_statement, options):
    execute_all(connection, "CREATE TEMP TABLE staging (id int)", f"BEGIN ISOLATION LEVEL {isolation_level}", first_statement,
                "INSERT INTO staging VALUES (1)",
                f"DECLARE report {options} CURSOR WITH HOLD FOR SELECT 1 / (3 - id) FROM seats")
    assert try_execute(connection, "COMMIT")[1] == "22012"
    assert execute(connection, "TABLE orders UNION ALL TABLE staging") == []
    assert execute(connection, "SELECT name FROM pg_cursors") == []


def test_query_runs_once(connection):
    execute(connection, "CREATE TEMP SEQUENCE calls")
    commit_cursor(connection, "SELECT 1 / (2 - nextval('calls')) FROM generate_series(1, 1)", options="SCROLL")
    assert execute(connection, "FETCH ALL report") == [(1,)]


@pytest.mark.parametrize("statements, expected_on_row, expected_ids", [
    ([], 0, [99_999]),
    (["FETCH 2 report"], 1, [99_999]),
    (["MOVE 50000 report", "MOVE RELATIVE 7 report"], 1, [99_999]),
    (["MOVE 99998 report"], 1, [99_999]),
    (["MOVE ALL report"], 0, [])])
def test_position_without_scroll(connection, statements, expected_on_row, expected_ids):
    commit_cursor(connection, "SELECT generate_series(1, 100000)", *statements)
    assert execute(connection, "MOVE 0 report") == expected_on_row
    assert execute(connection, "FETCH ABSOLUTE 99999 report" if expected_ids else "FETCH report") == [
        (row_id,) for row_id in expected_ids]
    assert try_execute(connection, "FETCH PRIOR report")[1] == "55000"


def test_unknown_position_is_refused(connection):
    execute_all(connection, "BEGIN", INSERT_SQL, "DECLARE report CURSOR WITH HOLD FOR SELECT generate_series(1, 100000)",
                "MOVE ABSOLUTE 50000 report")
    assert try_execute(connection, "COMMIT")[1] == "0A000"
    assert execute(connection, "TABLE orders") == []


@pytest.mark.parametrize("options", ["SCROLL", "NO SCROLL", "BINARY"])
def test_cursor_keeps_its_columns(connection, options):
    query = """SELECT seats.*, id, 1, 2, pg_sleep(0), NULL::void AS "Ä b", 'calm'::mood, seats, ROW(id, seats.code),
        ARRAY[ROW(id)], 'x'::char(2), 0.1::float8 + 0.2 FROM seats JOIN seats other USING (id) ORDER BY id"""
    results = []
    for first_statement in "SELECT 1", INSERT_SQL:
        execute_all(connection, "BEGIN", first_statement, f"DECLARE report {options} CURSOR WITH HOLD FOR {query}", "COMMIT")
        cursors = execute(connection, "SELECT name, statement, is_holdable, is_binary, is_scrollable FROM pg_cursors")
        with connection.cursor() as cursor:
            cursor.execute("FETCH FORWARD 0 report" if options == "BINARY" else "FETCH ALL report")
            results.append((cursors, [tuple(column) for column in cursor.description], cursor.fetchall()))
        execute(connection, "CLOSE report")
    assert results[1] == results[0]


def test_several_cursors_beside_temporary_writes(connection):
    commit_cursor(connection, "SELECT FROM seats", "CREATE TEMP TABLE staging AS SELECT 7 AS id",
                  """DO $$ BEGIN EXECUTE 'DECLARE "É" CURSOR WITH HOLD FOR SELECT id FROM staging GROUP BY id'; END $$""")
    assert execute(connection, "MOVE ALL report") == 3
    assert execute(connection, 'FETCH ALL "É"') == [(7,)]
    assert execute(connection, "TABLE staging") == [(7,)]


def test_query_acquires_advisory_locks(shared_cluster, connection):
    commit_cursor(connection, "SELECT pg_try_advisory_lock(id), pg_try_advisory_xact_lock(id + 1) FROM orders")
    assert execute(connection, "FETCH ALL report") == [(True, True)]
    assert shared_cluster.execute("SELECT pg_try_advisory_xact_lock(0), pg_try_advisory_xact_lock(1)") == [(False, True)]
