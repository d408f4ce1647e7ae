"""A seller at snapshot isolation that updates its locked row must still conflict with an earlier holder at READ COMMITTED.

Trigger: seller A, at READ COMMITTED, locks the show through a join or a routine, counts the tickets and inserts the last one.
Seller B waits for A in SELECT ... FOR UPDATE, counts, inserts, and updates the show's row.
Former cause: A records only the table's lock marker, and B omitted that marker once it had written the locked row.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.cluster import Cluster
from support.sql import execute, execute_all, try_execute_all

SCHEMA = """CREATE TABLE venues (id int PRIMARY KEY, capacity int); INSERT INTO venues VALUES (1, 1);
    CREATE TABLE shows (id int PRIMARY KEY, venue_id int REFERENCES venues, updated_at timestamptz);
    INSERT INTO shows VALUES (1, 1);
    CREATE TABLE tickets (fan text PRIMARY KEY);
    CREATE FUNCTION lock_show(show_id int) RETURNS void LANGUAGE plpgsql
        AS 'BEGIN PERFORM FROM shows WHERE id = show_id FOR UPDATE; END'"""
FIRST_LOCKS = {"join": "SELECT capacity FROM shows JOIN venues ON venues.id = venue_id WHERE shows.id = 1 FOR UPDATE OF shows",
               "routine": "SELECT lock_show(1)"}
SELL_TICKET = "INSERT INTO tickets SELECT '%s' WHERE (SELECT count(*) FROM tickets) < 1"
TOUCH_SHOW = "UPDATE shows SET updated_at = now() WHERE id = 1"


@pytest.fixture(scope="module")
def cluster():
    with Cluster() as started_cluster:
        started_cluster.retry_transaction(SCHEMA)
        yield started_cluster


def sell_last_ticket(cluster, first_lock, *later_statements):
    """Returns the buyers of the one ticket."""
    cluster.retry_transaction("DELETE FROM tickets")
    with contextlib.closing(cluster.connect(dispatcher=1)) as first, \
            contextlib.closing(cluster.connect(dispatcher=2)) as second, ThreadPoolExecutor() as executor:
        execute_all(first, "BEGIN ISOLATION LEVEL READ COMMITTED", first_lock, SELL_TICKET % "A")
        sale = executor.submit(try_execute_all, second, "BEGIN", "SELECT id FROM shows WHERE id = 1 FOR UPDATE",
                               SELL_TICKET % "B", *later_statements, "COMMIT")
        wait([sale], 1)
        execute(first, "COMMIT")
        print("second seller:", sale.result())
    return cluster.execute("SELECT fan FROM tickets ORDER BY fan")


@pytest.mark.parametrize("lock_name", FIRST_LOCKS)
def test_last_ticket_is_sold_once(cluster, lock_name):
    assert sell_last_ticket(cluster, FIRST_LOCKS[lock_name], TOUCH_SHOW) == [("A",)]


def test_control_without_update(cluster):
    assert [sell_last_ticket(cluster, sql) for sql in FIRST_LOCKS.values()] == [[("A",)]] * len(FIRST_LOCKS)
