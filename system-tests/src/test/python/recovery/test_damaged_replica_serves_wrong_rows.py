"""A replica whose table has lost pages answers queries without their rows, and sells a sold seat again.

Triggers: a heap page is zeroed, or a table file shrinks while the server runs. A file that shrinks in a crash is found, also if
that has corrupted the page inventory.

Effect: the replica is up and counts too few rows. With the zeroed page, an INSERT of a sold seat is acknowledged.

Cause: a page of zeros passes PostgreSQL's checksum, and a sequential scan ends at the file's current size. TruncationCheck
uses PageInventory only at a start, and only for the end of each file.
"""

import os

from support.cluster import Cluster
from support.known_issues import known_issue
from support.nodes import get_data_directory, kill_nodes, start_nodes
from support.replicas import flush_table
from support.sales_table import COUNT_SALES, PAGE_BYTES, ROW_COUNT, count_sales, create_sales, zero_page_of_first_seat
from support.sql import execute_with_retry


def create_flushed_table(cluster):
    create_sales(cluster)
    count_sales(cluster, 1)
    return flush_table(cluster, "replica-1", "public.sales")


def count_after_crash(is_inventory_corrupt):
    with Cluster(replicas=2, dispatchers=1) as cluster:
        path = create_flushed_table(cluster)
        kill_nodes(cluster, "replica-1")
        os.truncate(path, os.path.getsize(path) - 5 * PAGE_BYTES)
        if is_inventory_corrupt:
            os.truncate(f"{get_data_directory(cluster, 'replica-1')}/engine/page-inventory", 10)
        start_nodes(cluster, "replica-1")
        return execute_with_retry(cluster, COUNT_SALES, 90, replica=1)[0]


@known_issue(r"the second sale of seat 1 returned \(1, None\)")
def test_zeroed_page_does_not_free_seat():
    with Cluster(replicas=2, dispatchers=1) as cluster:
        create_sales(cluster)
        zero_page_of_first_seat(cluster)
        row_count = count_sales(cluster, 1)
        second_sale = execute_with_retry(cluster, "INSERT INTO sales VALUES (1, 'second')", 0, replica=1)
        assert row_count == ROW_COUNT, f"the second sale of seat 1 returned {second_sale}"


@known_issue(r"assert 4\d{3} == 5000")
def test_file_that_shrinks_in_service():
    with Cluster(replicas=2, dispatchers=1) as cluster:
        path = create_flushed_table(cluster)
        os.truncate(path, os.path.getsize(path) - 5 * PAGE_BYTES)
        assert count_sales(cluster, 1) == ROW_COUNT


def test_file_that_shrinks_beside_corrupt_inventory():
    assert count_after_crash(is_inventory_corrupt=True) == [(ROW_COUNT,)]


def test_control_with_intact_inventory():
    assert count_after_crash(is_inventory_corrupt=False) == [(ROW_COUNT,)]
