"""A row lock in a policy, or of a skipped deletion, must keep its conflict between the two isolation levels.

Trigger: seller A, at READ COMMITTED, locks the show and sells the last ticket. Seller B, with an older snapshot, locks the show,
counts, inserts and updates the show. A's lock is a locking clause in a policy that its routine reaches, or a deletion that a
trigger skips by returning NEW, which is null there.
Former cause: the index of code had no policies, and any RETURN OLD made a deletion's trigger count as keeping its rows.
"""

import contextlib

import pytest

from support.sql import execute_all, try_execute_all

SCHEMA = """CREATE TABLE tickets (fan text); CREATE TABLE shows (id int PRIMARY KEY, sold int); INSERT INTO shows VALUES (1, 0);
    CREATE TABLE gates (id int); INSERT INTO gates VALUES (1);
    ALTER TABLE gates ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
    CREATE POLICY lock_show ON gates USING (EXISTS (SELECT FROM shows WHERE id = 1 FOR UPDATE));
    CREATE FUNCTION count_gates() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM gates); END';
    CREATE FUNCTION keep_show() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN IF OLD.id = 1 THEN RETURN NEW; END IF; RETURN OLD; END';
    CREATE TRIGGER keep_show BEFORE DELETE ON shows FOR EACH ROW EXECUTE FUNCTION keep_show()"""
LOCK_SHOW = "SELECT FROM shows WHERE id = 1 FOR UPDATE"
SELL_TICKET = "INSERT INTO tickets SELECT '%s' WHERE NOT EXISTS (TABLE tickets)"

pytestmark = pytest.mark.cluster(dispatchers=1)


def check_two_sales(cluster, first_lock):
    cluster.retry_transaction(SCHEMA)
    with contextlib.closing(cluster.connect()) as first, contextlib.closing(cluster.connect()) as second:
        execute_all(second, "BEGIN", "SELECT now()")
        execute_all(first, "BEGIN ISOLATION LEVEL READ COMMITTED", first_lock, SELL_TICKET % "A", "COMMIT")
        assert try_execute_all(second, LOCK_SHOW, SELL_TICKET % "B", "UPDATE shows SET sold = 1", "COMMIT") in (None, "40001")
    fans = cluster.retry_transaction("SELECT fan FROM tickets ORDER BY fan")
    assert fans == [("A",)], f"holders of the only ticket: {fans}"


@pytest.mark.parametrize("first_lock", ["SELECT count_gates()", "DELETE FROM shows WHERE id = 1"])
def test_last_ticket_is_sold_once(shared_cluster, first_lock):
    check_two_sales(shared_cluster, first_lock)


def test_control_with_locking_clause(shared_cluster):
    check_two_sales(shared_cluster, LOCK_SHOW)
