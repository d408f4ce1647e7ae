"""A leading LOCK TABLE of one partition must not remove the conflict of a read of another partition.

Trigger: seller A locks the partition shows_1 in ACCESS EXCLUSIVE mode and sells the last ticket. Seller B, at snapshot isolation,
first locks shows_2. It then reads shows_1, which waits for A, counts the tickets on its older snapshot and inserts one.
Former cause: the leading lock exempted the whole tree, although the transaction had read a member without such a lock.
"""

import concurrent.futures
import contextlib

import pytest

from support.sql import execute_all, try_execute_all

SCHEMA = """CREATE TABLE tickets (fan text PRIMARY KEY); CREATE TABLE venues (id int);
    CREATE TABLE shows (id int) PARTITION BY LIST (id);
    CREATE TABLE shows_1 PARTITION OF shows FOR VALUES IN (1); CREATE TABLE shows_2 PARTITION OF shows FOR VALUES IN (2)"""
SELL_TICKET = "INSERT INTO tickets SELECT '%s' WHERE (SELECT count(*) FROM tickets) < 1"
WAIT_SECONDS = 0.5


def check_two_sales(cluster, locked_table):
    cluster.retry_transaction(SCHEMA)
    with contextlib.closing(cluster.connect()) as first, contextlib.closing(cluster.connect()) as second, \
            concurrent.futures.ThreadPoolExecutor(1) as executor:
        execute_all(first, "BEGIN", "LOCK TABLE shows_1", SELL_TICKET % "A")
        execute_all(second, "BEGIN", f"LOCK TABLE {locked_table} IN EXCLUSIVE MODE", "SELECT now()")
        sale = executor.submit(try_execute_all, second, "TABLE shows_1", SELL_TICKET % "B", "COMMIT")
        concurrent.futures.wait([sale], timeout=WAIT_SECONDS)
        execute_all(first, "COMMIT")
        assert sale.result() in (None, "40001")
    fans = cluster.retry_transaction("SELECT fan FROM tickets ORDER BY fan")
    assert fans == [("A",)], f"holders of the only ticket: {fans}"


@pytest.mark.cluster(dispatchers=1)
def test_last_ticket_is_sold_once(shared_cluster):
    check_two_sales(shared_cluster, "shows_2")


@pytest.mark.cluster(dispatchers=1)
def test_control_with_lock_of_other_table(shared_cluster):
    check_two_sales(shared_cluster, "venues")
