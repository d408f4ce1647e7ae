"""Damages a table on replica-1."""

import os

from support.cluster import Cluster
from support.nodes import get_data_directory, start_nodes
from support.replicas import flush_table
from support.sql import execute_with_retry

PAGE_BYTES = 8192
QUERY = "SELECT buyer FROM sales WHERE seat = 1 AND random() >= 0"
ROW_COUNT = 5000


def commit_duplicate_key(cluster):
    """Zeroes the page of seat 1 on replica-1, inserts that seat again there, and returns the version."""
    cluster.retry_transaction("CREATE TABLE sales (seat int PRIMARY KEY, buyer text)")
    cluster.retry_transaction("INSERT INTO sales SELECT generate_series(1, 500), 'first'")
    [(relation_path, page_index)] = cluster.retry_transaction(
        "SELECT pg_relation_filepath('sales'), (ctid::text::point)[0]::int FROM sales WHERE seat = 1", replica=1)
    cluster.run_command("cluster", "stop-node", "replica-1")
    with open(f"{get_data_directory(cluster, 'replica-1')}/engine/data/{relation_path}", "r+b") as file:
        file.seek(page_index * PAGE_BYTES)
        file.write(bytes(PAGE_BYTES))
    cluster.run_command("cluster", "up")
    cluster.retry_transaction("INSERT INTO sales VALUES (1, 'second')", replica=1)
    cluster.retry_transaction(QUERY, replica=1)
    return cluster.get_committed_version()


def check_truncated_table_file(end_replica, id_constraint="PRIMARY KEY"):
    with Cluster(dispatchers=1, settings={"postgres.shared_buffers_mb": 64}) as cluster:
        cluster.retry_transaction(f"CREATE TABLE seats (id int {id_constraint}, holder int)")
        cluster.retry_transaction(f"INSERT INTO seats SELECT generate_series(1, {ROW_COUNT}), 7")
        cluster.retry_transaction("SELECT count(holder), now() FROM seats", replica=1)
        path = flush_table(cluster, "replica-1", "public.seats")
        end_replica(cluster)
        os.truncate(path, PAGE_BYTES)
        start_nodes(cluster, "replica-1")

        rows, error = execute_with_retry(cluster, "SELECT count(holder) FROM seats", 240, replica=1)
        if rows is None:
            raise RuntimeError(f"replica-1 returned no result: {error}")
        assert rows == [(ROW_COUNT,)], f"replica-1 counts {rows[0][0]} of {ROW_COUNT} rows"
