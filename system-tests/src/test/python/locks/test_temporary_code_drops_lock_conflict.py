"""A row lock from a temporary function or view must keep its conflict with a READ COMMITTED holder after an update of the row.

Trigger: seller A, at READ COMMITTED, locks the show in a routine and sells the last ticket. Seller B, with an older snapshot,
locks the show FOR UPDATE through a temporary function or view, counts, inserts, and updates the show's row.
Former cause: the index of code has no temporary objects, so the written row got no lock marker.
"""

import contextlib

import pytest

from support.sql import execute_all, try_execute_all

SCHEMA = """CREATE TABLE tickets (fan text PRIMARY KEY);
    CREATE TABLE shows (id int PRIMARY KEY, updated_at timestamptz); INSERT INTO shows VALUES (1);
    CREATE FUNCTION lock_show() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM FROM shows WHERE id = 1 FOR UPDATE; END'"""
LOCKS = {
    "function": ("CREATE FUNCTION {schema}.take_lock() RETURNS int LANGUAGE sql"
                 " AS 'SELECT id FROM shows WHERE id = 1 FOR UPDATE'",
                 "SELECT {schema}.take_lock()"),
    "view": ("CREATE VIEW {schema}.locked_show AS SELECT id FROM shows WHERE id = 1 FOR UPDATE", "TABLE {schema}.locked_show"),
}
SELL_TICKET = "INSERT INTO tickets SELECT '%s' WHERE (SELECT count(*) FROM tickets) < 1"


def check_two_sales(cluster, kind, schema):
    definition, lock_sql = (sql.format(schema=schema) for sql in LOCKS[kind])
    cluster.retry_transaction(SCHEMA)
    with contextlib.closing(cluster.connect()) as first, contextlib.closing(cluster.connect()) as second:
        execute_all(second, definition, "BEGIN", "SELECT count(*) FROM shows")
        execute_all(first, "BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT lock_show()", SELL_TICKET % "A", "COMMIT")
        sqlstate = try_execute_all(second, lock_sql, SELL_TICKET % "B", "UPDATE shows SET updated_at = now()", "COMMIT")
    assert sqlstate in (None, "40001")
    fans = cluster.retry_transaction("SELECT fan FROM tickets ORDER BY fan")
    assert fans == [("A",)], f"holders of the only ticket: {fans}"


@pytest.mark.parametrize("kind", LOCKS)
@pytest.mark.cluster(dispatchers=1)
def test_last_ticket_is_sold_once(shared_cluster, kind):
    check_two_sales(shared_cluster, kind, "pg_temp")


@pytest.mark.parametrize("kind", LOCKS)
@pytest.mark.cluster(dispatchers=1)
def test_control_with_permanent_object(shared_cluster, kind):
    check_two_sales(shared_cluster, kind, "public")
