"""A leading LOCK TABLE that admits row locks must not remove the conflict of FOR UPDATE.

Trigger: at snapshot isolation, a sale locks `shows` in SHARE or SHARE ROW EXCLUSIVE mode, or locks another partition. It then
locks its show FOR UPDATE, counts the tickets and inserts one. Another sale holds that row lock meanwhile.
Former cause: the table lock replaced the row keys of the whole tree, and was exempt from certification whatever its mode was.
"""

import concurrent.futures
import contextlib

import pytest

from support.cluster import Cluster
from support.sql import execute_all, retry_transaction, try_execute_all

SCHEMA = """
    DROP TABLE IF EXISTS shows, tickets;
    CREATE TABLE tickets (show_id int, fan text);
    CREATE TABLE shows (id int PRIMARY KEY, capacity int) {partitioning};
    INSERT INTO shows VALUES (1, 1), (2, 1)"""
PARTITIONING = """PARTITION BY LIST (id);
    CREATE TABLE shows_1 PARTITION OF shows FOR VALUES IN (1);
    CREATE TABLE shows_2 PARTITION OF shows FOR VALUES IN (2)"""
SHARE_LOCK = "LOCK TABLE shows IN SHARE MODE"
WAIT_SECONDS = 0.5


@pytest.fixture(scope="module")
def running_cluster():
    with Cluster() as cluster:
        yield cluster


def build_sale(fan):
    return ("SELECT capacity FROM shows WHERE id = 1 FOR UPDATE",
            f"INSERT INTO tickets SELECT 1, '{fan}' WHERE (SELECT count(*) FROM tickets) < 1")


def check_two_sales(cluster, first_prefix, second_prefix, partitioning=""):
    with contextlib.closing(cluster.connect()) as first, contextlib.closing(cluster.connect()) as second, \
            concurrent.futures.ThreadPoolExecutor(1) as executor:
        retry_transaction(first, SCHEMA.format(partitioning=partitioning))
        execute_all(first, *first_prefix, *build_sale("A"))
        second_sale = executor.submit(try_execute_all, second, *second_prefix, *build_sale("B"), "COMMIT")
        concurrent.futures.wait([second_sale], timeout=WAIT_SECONDS)
        execute_all(first, "COMMIT")
        assert second_sale.result() in (None, "40001")
    fans = cluster.retry_transaction("SELECT fan FROM tickets ORDER BY fan")
    assert fans == [("A",)], f"holders of the only ticket: {fans}"


def test_two_holders_of_share_lock_sell_once(running_cluster):
    check_two_sales(running_cluster, ["BEGIN", SHARE_LOCK], ["BEGIN", SHARE_LOCK])


def test_holder_of_share_row_exclusive_lock_sells_once(running_cluster):
    check_two_sales(running_cluster, ["BEGIN"], ["BEGIN", "LOCK TABLE shows IN SHARE ROW EXCLUSIVE MODE"])


def test_holder_of_other_partition_sells_once(running_cluster):
    check_two_sales(running_cluster, ["BEGIN ISOLATION LEVEL READ COMMITTED"],
                    ["BEGIN", "LOCK TABLE shows_2 IN EXCLUSIVE MODE"], PARTITIONING)


def test_control_without_table_lock(running_cluster):
    check_two_sales(running_cluster, ["BEGIN"], ["BEGIN"])
    check_two_sales(running_cluster, ["BEGIN ISOLATION LEVEL READ COMMITTED"], ["BEGIN"], PARTITIONING)
