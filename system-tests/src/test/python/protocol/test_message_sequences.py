"""Sends equal messages to a cluster and to one PostgreSQL server, and compares the replies.

A step waits only for the listed reply types, so a reply that is withheld until the client sends more is a timeout.
"""

import contextlib

import pytest

from support.cluster import Cluster
from support.imports import Source
from support.messages import (
    COPY_DONE, COPY_FAIL, FLUSH, SYNC, TERMINATE, MessageClient, encode_bind, encode_close, encode_copy_data,
    encode_describe, encode_execute, encode_executions, encode_parse, encode_query)
from support.sql import execute
from support.waiting import wait_for_result

COPY_IN = "COPY seats FROM STDIN"
ORDERED_SEATS = "SELECT * FROM seats ORDER BY id"
VALID_ROW, INVALID_ROW = encode_copy_data("7\t7\n"), encode_copy_data("x\t7\n")
START_COPY = (encode_executions(COPY_IN) + SYNC, "G")
OPEN_PORTALS = encode_parse(ORDERED_SEATS, "s") + encode_bind("s", "a") + encode_bind("s", "b") + encode_execute("a", 1)


def list_queries(*statements):
    return [(encode_query(sql), "Z") for sql in statements]


def list_pipelines(*scripts):
    """Each script has statements that semicolons separate, and ends with a Sync."""
    return [(encode_executions(*script.split("; ")) + SYNC, "Z") for script in scripts]


def create_limited_execution(sql):
    return encode_parse(sql) + encode_bind() + encode_execute(max_rows=1)


# A step is (messages, awaited reply types), or a statement of another session.
CASES = {
    "copy_ignores_flush_and_sync": [START_COPY, (VALID_ROW + FLUSH + SYNC + COPY_DONE + SYNC, "Z")],
    "copy_error_while_client_waits": [
        *list_queries("BEGIN"), START_COPY, (INVALID_ROW, "E"), (VALID_ROW + COPY_DONE + SYNC, "Z"),
        *list_queries("COMMIT")],
    "simple_copy_error_while_client_waits": [(encode_query(COPY_IN), "G"), (INVALID_ROW, "EZ"), (COPY_DONE, "")],
    "copy_fail": [START_COPY, (VALID_ROW + COPY_FAIL + SYNC, "Z")],
    "copy_data_before_response": [
        (encode_query(sql) + VALID_ROW + COPY_DONE, "Z") for sql in (COPY_IN, "COPY missing FROM STDIN")],
    "copy_inside_script": [
        (encode_query(f"INSERT INTO seats VALUES (9, 9); {COPY_IN}; COPY seats TO STDOUT; SELECT 1 / 0"), "G"),
        (VALID_ROW + COPY_DONE, "Z")],
    "parse_error_without_flush": [(encode_parse("SELECT missing"), "E"), (SYNC, "Z")],
    "execute_error_without_flush": [(encode_executions("DELETE FROM seats", "SELECT 1 / 0"), "E"), (SYNC, "Z")],
    "interleaved_portals": [
        *list_queries("BEGIN"), (OPEN_PORTALS + SYNC, "Z"), *list_pipelines("UPDATE seats SET price = 9"),
        (encode_execute("b", 2) + encode_execute("a", 2) * 2 + encode_execute("b") + SYNC, "Z"),
        *list_queries("COMMIT"), (encode_execute("a") + SYNC, "Z")],
    "portals_at_read_committed": [
        *list_queries("BEGIN ISOLATION LEVEL READ COMMITTED"), (OPEN_PORTALS + SYNC, "Z"), "UPDATE seats SET price = 5",
        *list_pipelines("UPDATE seats SET price = price + 1 WHERE id = 1"),
        (encode_execute("b", 2) + encode_execute("a", 2) + SYNC, "Z"), *list_queries("COMMIT")],
    "row_limit_of_a_write": [
        (create_limited_execution("UPDATE seats SET price = price + 1 RETURNING id") + SYNC, "Z"),
        (create_limited_execution("INSERT INTO seats VALUES (8, 1), (9, 1)") + SYNC, "Z"), *list_queries("BEGIN"),
        (create_limited_execution("DELETE FROM seats WHERE id < 3 RETURNING id") + SYNC, "Z"), *list_queries("COMMIT")],
    "row_limit_of_a_lock": [
        (create_limited_execution(f"{ORDERED_SEATS} FOR UPDATE") + FLUSH, "s"), (encode_execute(max_rows=1) + FLUSH, "s"),
        (encode_close("P") + SYNC, "Z")],
    "flush_inside_implicit_transaction": [
        (encode_parse("INSERT INTO seats VALUES ($1, 1) RETURNING price") + encode_describe("S") + FLUSH, "T"),
        *[(encode_bind(values=[key]) + encode_execute() + FLUSH, reply_type) for key, reply_type in ("8C", "1E")],
        (encode_bind(values=["9"]) + encode_execute() + SYNC, "Z")],
    "error_inside_pipeline": list_pipelines(
        "INSERT INTO seats VALUES (7, 7); SET application_name = 'x'; SELECT 1 / 0; INSERT INTO seats VALUES (8, 8)",
        "INSERT INTO seats VALUES (9, 9); SHOW application_name"),
    "transaction_commands_inside_pipeline": list_pipelines(
        "INSERT INTO seats VALUES (6, 6); BEGIN; INSERT INTO seats VALUES (7, 7); COMMIT; INSERT INTO seats VALUES (8, 8);"
        " COMMIT; INSERT INTO seats VALUES (9, 9); ROLLBACK; SAVEPOINT s"),
    "ddl_inside_pipeline": list_pipelines(
        "CREATE TYPE tier AS ENUM ('a'); CREATE TABLE fans (tier tier); INSERT INTO fans VALUES ('a'); TABLE fans",
        "INSERT INTO seats VALUES (8, 8); VACUUM seats",
        "CREATE INDEX CONCURRENTLY ON seats (price); INSERT INTO seats VALUES (9, 9); SELECT 1 / 0"),
    "block_commands_inside_pipeline": list_pipelines(
        "SET LOCAL work_mem = '9MB'; SHOW work_mem", "LOCK seats; SELECT 1", "SET TRANSACTION READ ONLY; DELETE FROM seats"),
    "query_inside_pipeline": [
        (encode_executions("INSERT INTO seats VALUES (7, 7)") + encode_query("SELECT 1 / 0"), "Z"), (SYNC, "Z"),
        (encode_executions("SELECT 1 / 0") + encode_query("INSERT INTO seats VALUES (8, 8)") + SYNC, "Z")],
    "parameter_status": [
        *list_pipelines("SELECT set_config('DateStyle', 'German', false); SELECT '2020-01-02'::date"),
        *list_queries("BEGIN; SAVEPOINT s; SET LOCAL TIME ZONE 'Asia/Tokyo'", "ROLLBACK TO s",
                      "SET IntervalStyle = iso_8601", "SELECT 1 / 0", "ROLLBACK", "DISCARD ALL")],
    "empty_statements": [
        *list_pipelines("", "-- ping"), *list_queries(";", "BEGIN; SELECT 1 / 0", "-- ping"), *list_pipelines("", "COMMIT")],
    "lifetime_of_statements": [
        (encode_parse("SELECT price FROM seats WHERE id = $1") + encode_describe("S") + SYNC, "Z"),
        (encode_bind(values=["1"], is_result_binary=True) + encode_execute() + SYNC, "Z"), *list_queries("SELECT 1"),
        (encode_bind(values=["1"]) + encode_execute() + SYNC, "Z"), ((encode_parse("SELECT 1", "s") + SYNC) * 2, "ZZ"),
        *list_queries("DEALLOCATE s"), (encode_close("S", "s") + encode_parse("SELECT missing", "s") + SYNC, "Z"),
        (encode_parse("SELECT 3", "s") + encode_bind("s") + encode_execute() + SYNC, "Z")],
    "deferred_constraint": [
        *list_queries("ALTER TABLE seats ADD UNIQUE (price) DEFERRABLE INITIALLY DEFERRED"),
        *list_pipelines("INSERT INTO seats VALUES (7, 1) RETURNING id"),
        *list_queries("INSERT INTO seats VALUES (7, 1) RETURNING id")],
    "trigger_defers_itself_again": list_queries(
        """CREATE FUNCTION add_next_seat() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            SET CONSTRAINTS next_seat DEFERRED;
            INSERT INTO seats SELECT NEW.id + 1, 0 WHERE NEW.id < 9;
            UPDATE seats SET price = (SELECT count(*) FROM seats) WHERE id = NEW.id;
            RETURN NULL;
        END $$""",
        "CREATE CONSTRAINT TRIGGER next_seat AFTER INSERT ON seats INITIALLY DEFERRED FOR EACH ROW"
        " EXECUTE FUNCTION add_next_seat()",
        "BEGIN; INSERT INTO seats VALUES (6, 0)", "COMMIT"),
    "own_notifications": [
        *list_pipelines("LISTEN sales; NOTIFY sales, 'a'; NOTIFY sales, 'a'; NOTIFY sales, 'b'"),
        *list_queries("BEGIN; NOTIFY sales, 'c'", "COMMIT", "NOTIFY other")],
    "error_fields": [
        *list_queries("INSERT INTO seats VALUES (1, 1)", "UPDATE seats SET missing = 1", "DELETE FROM seats WHERE"),
        *list_pipelines("INSERT INTO seats VALUES (NULL, 1)")],
}


@pytest.fixture(scope="module")
def servers():
    with Cluster(dispatchers=1) as cluster, Source(cluster, {"default_transaction_isolation": "repeatable read"}) as source:
        yield cluster, source


@contextlib.contextmanager
def open_sessions(server, schema):
    """Yields a MessageClient and a psycopg2 connection, whose `schema` has the table seats."""
    options = f"-c search_path={schema}"
    with contextlib.closing(server.connect(options=options)) as connection:
        execute(connection, f"""CREATE SCHEMA {schema}; CREATE TABLE seats (id int PRIMARY KEY, price int);
            INSERT INTO seats VALUES (1, 1), (2, 2), (3, 3)""")
        with contextlib.closing(MessageClient(server.connect(options=options, sslmode="disable"))) as client:
            yield client, connection


def run_steps(server, name):
    with open_sessions(server, name) as (client, connection):
        return [execute(connection, step) if isinstance(step, str) else client.exchange(*step)
                for step in CASES[name] + list_queries(ORDERED_SEATS)]


@pytest.mark.parametrize("name", CASES)
def test_replies_match_one_server(servers, name):
    cluster, source = servers
    assert run_steps(cluster, name) == run_steps(source, name)


@pytest.mark.parametrize("name, messages", [
    ("autocommit", encode_executions("INSERT INTO seats VALUES (7, 7)") + SYNC
     + encode_executions("INSERT INTO seats VALUES (8, 8)") + SYNC + encode_query("INSERT INTO seats VALUES (9, 9)")),
    ("one_query", encode_query("INSERT INTO seats VALUES (7, 7), (8, 8), (9, 9)")),
    ("block", encode_query("BEGIN; INSERT INTO seats VALUES (7, 7), (8, 8), (9, 9)") + encode_query("COMMIT")),
    ("copy_in", encode_query(COPY_IN) + encode_copy_data("7\t7\n8\t8\n9\t9\n") + COPY_DONE),
], ids=lambda value: value if isinstance(value, str) else "")
def test_messages_before_terminate_run_after_the_client_has_closed(servers, name, messages):
    with open_sessions(servers[0], f"terminate_{name}") as (client, connection):
        process_id = client.exchange(encode_query("SELECT pg_backend_pid()"))[1].split()[1]
        unsynchronized_write = encode_executions("INSERT INTO seats VALUES (10, 10)") if name == "autocommit" else b""
        client.exchange(messages + unsynchronized_write + TERMINATE, "")
        client.close()
        wait_for_result(lambda: not execute(connection, "SELECT 1 FROM pg_stat_activity WHERE pid = %s", [process_id]),
                        "the end of the session")
        assert execute(connection, "SELECT id FROM seats WHERE id > 3 ORDER BY id") == [(7,), (8,), (9,)]
