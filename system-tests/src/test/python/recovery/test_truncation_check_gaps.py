"""A start after a crash must also find a partial last page, and a truncated file that recovery extends again.

Trigger: replica-1 is killed after a checkpoint, and a table's file loses 4,096 bytes. In the second case the last row
  is updated after the checkpoint, and the file keeps one page. In the third, the node is also killed after its failed
  check.
Former cause: TruncationCheck accepted a short read. The second start of the engine or the node trusted the size of the
  extended file.
"""

import os

from support.cluster import Cluster
from support.nodes import kill_nodes, read_log, start_nodes
from support.replicas import execute_on_server, flush_table
from support.sql import execute_with_retry
from support.waiting import wait_for_result

ROW_COUNT = 5000


def has_finished_check(log):
    """The check passes if recovery has restored every page. The row count must be right in both cases."""
    return "lacks page" in log or log.count("serving at version") > 1


def count_rows_after_truncation(cluster, table, is_extended, restarts_node):
    query = f"SELECT count(holder), random() FROM {table}"
    cluster.retry_transaction(f"CREATE TABLE {table} (id int PRIMARY KEY, holder int) WITH (autovacuum_enabled = off)")
    cluster.retry_transaction(f"INSERT INTO {table} SELECT generate_series(1, {ROW_COUNT}), 7")
    cluster.retry_transaction(query, replica=1)
    # A hint bit that is set after the last checkpoint logs a page image, from which recovery repairs the file.
    for sql in ("CHECKPOINT", f"SELECT count(holder) FROM public.{table}"):
        execute_on_server(cluster, "replica-1", sql)
    path = flush_table(cluster, "replica-1", f"public.{table}")
    if is_extended:
        cluster.retry_transaction(f"UPDATE {table} SET holder = 8 WHERE id = {ROW_COUNT}", replica=1)
        cluster.retry_transaction(query, replica=1)
        [(lsn,)] = execute_on_server(cluster, "replica-1", "SELECT pg_current_wal_insert_lsn()")
        wait_for_result(lambda: execute_on_server(cluster, "replica-1", "SELECT pg_current_wal_lsn() >= %s", (lsn,))[0][0],
                        "the write of the WAL")
    kill_nodes(cluster, "replica-1")
    os.truncate(path, 8192 if is_extended else os.path.getsize(path) - 4096)
    start_nodes(cluster, "replica-1")
    if restarts_node:
        wait_for_result(lambda: has_finished_check(read_log(cluster, "replica-1")), "the end of the check")
        kill_nodes(cluster, "replica-1")
        start_nodes(cluster, "replica-1")
    rows, error = execute_with_retry(cluster, query, 180, replica=1)
    if rows is None:
        raise RuntimeError(f"replica-1 returned no result: {error}")
    return rows[0][0]


def test_truncation_check_gaps():
    counts = {}
    for table, is_extended, restarts_node in (("partial", False, False), ("extended", True, False), ("restarted", True, True)):
        with Cluster(dispatchers=1) as cluster:
            counts[table] = count_rows_after_truncation(cluster, table, is_extended, restarts_node)
    assert set(counts.values()) == {ROW_COUNT}, f"replica-1 counts {counts} of {ROW_COUNT} rows"
