"""A zeroed table page on one replica does not remove its committed rows from the other.

Trigger: one page of a table reads as zeros on replica-1, and a client inserts a key that was on that page. The INSERT
  commits there, and replica-2 cannot apply it.
Expected: replica-2 replays the log, fails again and does not copy replica-1. After `skip-version`, it has all rows.
"""

import pytest

from support.nodes import get_data_directory, is_node_up, read_log
from support.sql import execute_with_retry
from support.waiting import wait_until

PAGE_BYTES = 8192
ROW_COUNT = 500

# A rebuild follows the fourth consecutive failure.
FAILURE_COUNT = 6


def has_abandoned_rebuild(cluster):
    """Returns whether replica-2 has failed FAILURE_COUNT times since its last rebuild."""
    _, separator, tail = read_log(cluster, "replica-2").rpartition("rebuilding:")
    return bool(separator) and tail.count("restarting the engine") >= FAILURE_COUNT


@pytest.mark.cluster(dispatchers=1, settings={"postgres.shared_buffers_mb": 64})
def test_zeroed_table_page_spreads(cluster):
    cluster.retry_transaction("CREATE TABLE sales (seat int PRIMARY KEY, buyer text)")
    cluster.retry_transaction("INSERT INTO sales SELECT generate_series(1, %s), 'first'", [ROW_COUNT])
    [(relation_path, page_index)] = cluster.retry_transaction(
        "SELECT pg_relation_filepath('sales'), (ctid::text::point)[0]::int FROM sales WHERE seat = 1", replica=1)
    cluster.run_command("cluster", "stop-node", "replica-1")
    with open(f"{get_data_directory(cluster, 'replica-1')}/engine/data/{relation_path}", "r+b") as file:
        file.seek(page_index * PAGE_BYTES)
        file.write(bytes(PAGE_BYTES))
    cluster.run_command("cluster", "up")

    cluster.retry_transaction("INSERT INTO sales VALUES (1, 'second')", replica=1)
    version = cluster.get_committed_version()
    wait_until(lambda: not is_node_up(cluster, "replica-2"), 60)
    wait_until(lambda: has_abandoned_rebuild(cluster) or is_node_up(cluster, "replica-2"), 240)
    if not is_node_up(cluster, "replica-2"):
        cluster.run_command("cluster", "stop-node", "replica-1")
        cluster.run_command("skip-version", str(version), "--without=replica-1")
    rows, error = execute_with_retry(cluster, "SELECT count(*) FROM sales WHERE buyer = 'first'", 120, replica=2)
    assert rows == [(ROW_COUNT,)], f"replica-2 returns rows={rows}, error={error} for {ROW_COUNT} committed rows"
