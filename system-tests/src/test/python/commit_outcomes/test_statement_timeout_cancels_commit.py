"""A transaction of short statements never commits if its COMMIT takes longer than `statement_timeout`.

Trigger: the transaction has loaded many rows in short statements into a table with a trigger, or its deferred trigger is slow.
Expected: it commits. One server disables that timer before a commit.
Former cause: TransactionFinisher sent the deferred checks and the extraction of the writeset under the client's timeout.
"""

import contextlib

import pytest

from support.sql import execute, execute_all, try_execute

BATCH_ROW_COUNT = 2000
BATCH_COUNT = 200
SCHEMA = """
    CREATE TABLE tickets (id int PRIMARY KEY, updated_at timestamptz);
    CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
    CREATE TRIGGER set_updated_at BEFORE INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION set_updated_at();
    CREATE TABLE payments (id int PRIMARY KEY);
    CREATE FUNCTION check_balance() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(2.2); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER check_balance AFTER INSERT ON payments INITIALLY DEFERRED
      FOR EACH ROW EXECUTE FUNCTION check_balance()"""
PAY = "INSERT INTO payments VALUES (1)"

pytestmark = pytest.mark.cluster(dispatchers=1)


@pytest.mark.parametrize("statements, expected_timeout", [
    (["SET statement_timeout = '2s'", "BEGIN", PAY, "COMMIT"], "2s"),
    (["SET statement_timeout = '2s'", PAY], "2s"),
    (["BEGIN", "SET statement_timeout = '2s'", PAY, "COMMIT"], "2s"),
    (["BEGIN ISOLATION LEVEL READ COMMITTED", "SET LOCAL statement_timeout = '2s'", PAY, "COMMIT"], "0"),
    (["BEGIN", "DO 'BEGIN SET statement_timeout = 2000; END'", PAY, "COMMIT"], "2s")],
    ids=["session", "autocommit", "in_transaction", "local", "routine"])
def test_deferred_trigger_ignores_timeout(shared_cluster, statements, expected_timeout):
    shared_cluster.retry_transaction(SCHEMA)
    with contextlib.closing(shared_cluster.connect()) as connection:
        execute_all(connection, *statements)
        assert execute(connection, "SELECT count(*), current_setting('statement_timeout') FROM payments") == [
            (1, expected_timeout)]


def test_extraction_ignores_timeout(shared_cluster):
    shared_cluster.retry_transaction(SCHEMA)
    with contextlib.closing(shared_cluster.connect()) as connection:
        execute_all(connection, "BEGIN", *(
            f"INSERT INTO tickets SELECT generate_series({start + 1}, {start + BATCH_ROW_COUNT})"
            for start in range(0, BATCH_COUNT * BATCH_ROW_COUNT, BATCH_ROW_COUNT)))
        execute_all(connection, "SET LOCAL statement_timeout = 500", "COMMIT")
        assert execute(connection, "SELECT count(*) FROM tickets") == [(BATCH_COUNT * BATCH_ROW_COUNT,)]


def test_control_statement_obeys_timeout(shared_cluster):
    shared_cluster.retry_transaction(SCHEMA)
    with contextlib.closing(shared_cluster.connect()) as connection:
        execute_all(connection, "SET statement_timeout = '2s'", "BEGIN", PAY)
        assert try_execute(connection, "SET CONSTRAINTS ALL IMMEDIATE")[1] == "57014"
