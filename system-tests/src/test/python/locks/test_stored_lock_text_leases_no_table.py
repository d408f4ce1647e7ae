"""At snapshot isolation, a lock whose text comes from data must exclude a transaction on another replica.

Former cause: only names and literals of code selected the lease. See journal/bugs/lock-leases-no-table.md.
"""

import contextlib

import pytest

from support.home import wait_for_lease_release
from support.known_issues import known_issue
from support.sql import begin_on_replica, execute, try_execute, try_execute_all

SCHEMA = """
    CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1), (2);
    CREATE TABLE sales (id int PRIMARY KEY, show_id int REFERENCES shows);
    CREATE VIEW locked_shows AS TABLE shows FOR UPDATE;
    CREATE FUNCTION lock_shows() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM FROM shows FOR UPDATE; END';
    CREATE TABLE scripts (id int PRIMARY KEY, body text);
    INSERT INTO scripts VALUES (1, 'TABLE shows FOR UPDATE'), (2, 'TABLE locked_shows'), (3, 'SELECT lock_shows()'),
        (4, 'LOCK TABLE shows IN EXCLUSIVE MODE'), (5, 'DO $$BEGIN PERFORM FROM shows FOR UPDATE; END$$'),
        (6, 'shows FOR UPDATE'), (7, 'SELECT id FROM shows ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED');
    CREATE FUNCTION get_script(int) RETURNS text LANGUAGE sql AS 'SELECT body FROM scripts WHERE id = $1';
    CREATE FUNCTION run_text(body text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE body; END';
    CREATE FUNCTION query_ids(body text) RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY EXECUTE body; END';
    CREATE FUNCTION query_table(name text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT FROM ' || name; END$$;
    CREATE FUNCTION fetch_first(body text) RETURNS void LANGUAGE plpgsql AS
        'DECLARE shows refcursor; BEGIN OPEN shows FOR EXECUTE body; MOVE shows; END';
    CREATE PROCEDURE call_text(script_id int) LANGUAGE plpgsql AS 'BEGIN EXECUTE get_script(script_id); END'"""

TRIGGERS = """
    CREATE FUNCTION run_first_script() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE get_script(1); RETURN NEW; END';
    CREATE TABLE events (id int); CREATE TABLE deferred_events (id int);
    CREATE TRIGGER run_script BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION run_first_script();
    CREATE CONSTRAINT TRIGGER run_script AFTER INSERT ON deferred_events INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION run_first_script()"""

# A dispatcher remembers the names of a statement that has locked, so each case has an alias of its own.
LOCK_STATEMENTS = {
    "stored_text": "SELECT run_text(get_script(1)) AS stored_text",
    "argument": "SELECT run_text('TABLE shows FOR ' || 'UPDATE') AS argument",
    "view": "SELECT run_text(get_script(2)) AS view",
    "function": "SELECT run_text(get_script(3)) AS function",
    "table_lock": "SELECT run_text(get_script(4)) AS table_lock",
    "nested_block": "SELECT run_text(get_script(5)) AS nested_block",
    "table_name": "SELECT query_table(get_script(6)) AS table_name",
    "return_query": "SELECT query_ids(get_script(1)) AS return_query",
    "cursor": "SELECT fetch_first(get_script(1)) AS cursor",
    "procedure": "CALL call_text(1)",
    "block": "DO 'BEGIN EXECUTE get_script(1); END'",
    "trigger": "INSERT INTO events VALUES (1)",
    "deferred_trigger": "INSERT INTO deferred_events VALUES (1); SET CONSTRAINTS ALL IMMEDIATE",
}

pytestmark = pytest.mark.cluster(dispatchers=1)


def create_schema(cluster, sql=SCHEMA):
    cluster.retry_transaction(sql)
    wait_for_lease_release(cluster)


@pytest.mark.parametrize("name", LOCK_STATEMENTS)
def test_lock_from_data_excludes_another_replica(shared_cluster, name):
    cluster = shared_cluster
    create_schema(cluster, f"{SCHEMA}; {TRIGGERS}" if name.endswith("trigger") else SCHEMA)
    with contextlib.closing(cluster.connect(replica=1)) as first, contextlib.closing(cluster.connect(replica=2)) as second:
        execute(first, f"BEGIN; {LOCK_STATEMENTS[name]}")
        sqlstate = try_execute(second, f"BEGIN; SET LOCAL lock_timeout = 500; {LOCK_STATEMENTS[name]}")[1]
        assert sqlstate == "55P03", f"SQLSTATE of the second lock: {sqlstate}"
        execute(first, "COMMIT")


def test_literal_lock_follows_another_literal_of_its_shape(shared_cluster):
    create_schema(shared_cluster)
    statement = "SELECT run_text('%s') AS literal"
    with contextlib.closing(shared_cluster.connect(replica=1)) as first, \
            contextlib.closing(shared_cluster.connect(replica=2)) as second:
        for connection in first, second:
            execute(connection, statement % "TABLE shows")
        lock = statement % "LOCK TABLE shows IN EXCLUSIVE MODE"
        execute(first, f"BEGIN; {lock}")
        assert try_execute(second, f"BEGIN; SET LOCAL lock_timeout = 500; {lock}")[1] == "55P03"
        execute(first, "COMMIT")


def test_later_statement_skips_the_row_of_another_replica(cluster):
    create_schema(cluster)
    with contextlib.closing(begin_on_replica(cluster, "replica-1", "INSERT INTO sales VALUES (1)")) as first, \
            contextlib.closing(begin_on_replica(cluster, "replica-2", "SELECT FROM shows")) as second:
        ids = [execute(connection, "SELECT query_ids(get_script(7))") for connection in (first, second)]
        assert ids == [[(1,)], [(2,)]]
        execute(first, "COMMIT")
        execute(second, "COMMIT")
    assert cluster.execute("SELECT id FROM sales") == [(1,)]


def test_dynamic_sql_without_a_lock_stays_on_its_replica(cluster):
    """The server's check of a foreign key has a locking clause."""
    create_schema(cluster)
    for replica in 1, 2:
        with contextlib.closing(cluster.connect(replica=replica)) as connection:
            sqlstate = try_execute_all(
                connection, "BEGIN", "SELECT clock_timestamp()", "SELECT query_ids('SELECT id FROM shows')",
                f"SELECT run_text('INSERT INTO sales VALUES ({replica}, 1)')")
            assert sqlstate is None
            assert execute(connection, "SHOW lazyrep.last_replica") == [(f"replica-{replica}",)]
            execute(connection, "COMMIT")


def run_unmovable_lock(connection):
    return try_execute_all(connection, "BEGIN", "SELECT clock_timestamp()", LOCK_STATEMENTS["stored_text"])


def test_retry_of_an_unmovable_transaction_gets_its_lock(cluster):
    create_schema(cluster)
    with contextlib.closing(cluster.connect()) as first, contextlib.closing(cluster.connect()) as second:
        sqlstate = run_unmovable_lock(first)
        assert sqlstate is None or (sqlstate == "40001" and run_unmovable_lock(first) is None)
        assert try_execute(second, "TABLE shows FOR UPDATE NOWAIT")[1] == "55P03"
        execute(first, "COMMIT")


@known_issue("SQLSTATE of the first attempt: 40001")
def test_first_attempt_of_an_unmovable_transaction_gets_its_lock(cluster):
    create_schema(cluster)
    with contextlib.closing(cluster.connect()) as connection:
        sqlstate = run_unmovable_lock(connection)
        assert sqlstate is None, f"SQLSTATE of the first attempt: {sqlstate}"
