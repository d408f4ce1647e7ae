"""A replica that has applied a version, and is absent while an operator skips it, does not serve its changes again.

Trigger: only replica-1 and replica-2 can apply an INSERT, because the table has another name on replica-3. During
  `skip-version`, replica-1 is stopped and replica-2 is paused. Both then return with their data.
Expected: neither a replica nor the dispatcher's cache returns the skipped row, and a later restart causes no rebuild.
Former cause: only a replica that had not yet passed the version looked at the decision, and only at its engine's start.
"""

import os
import signal

import pytest

from support.nodes import get_process_id, read_log, start_nodes
from support.replicas import execute_on_server
from support.sql import execute_with_retry

QUERY = "SELECT id FROM orders ORDER BY id"
REBUILD_TIMEOUT_SECONDS = 240


def rename_table(cluster, old_name, new_name):
    execute_on_server(cluster, "replica-3", "SET TRANSACTION READ WRITE;"
                      " UPDATE pg_class SET relname = %s WHERE relname = %s; COMMIT", (new_name, old_name))


def query_after_rebuild(cluster, replica):
    rows, error = execute_with_retry(cluster, f"{QUERY}, random()", REBUILD_TIMEOUT_SECONDS, replica=replica)
    if rows is None:
        raise RuntimeError(f"replica-{replica} returned no result: {error}")
    return rows


@pytest.mark.cluster(replicas=3, dispatchers=1, settings={"postgres.shared_buffers_mb": 64})
def test_skipped_version_returns_with_replica(cluster):
    cluster.retry_transaction("CREATE TABLE orders (id int PRIMARY KEY)")
    cluster.retry_transaction("INSERT INTO orders VALUES (1)")
    cluster.retry_transaction("SELECT id, random() FROM orders", replica=3)
    rename_table(cluster, "orders", "damaged")
    cluster.run_command("cluster", "stop-node", "replica-3")
    cluster.retry_transaction("INSERT INTO orders VALUES (2)", replica=1)
    version = cluster.get_committed_version()
    for replica in 1, 2, None, None:
        cluster.retry_transaction(QUERY, replica=replica)

    cluster.run_command("cluster", "stop-node", "replica-1")
    paused_id = get_process_id(cluster, "replica-2")
    os.kill(paused_id, signal.SIGSTOP)
    try:
        start_nodes(cluster, "replica-3")
        cluster.run_command("skip-version", str(version), "--without=replica-1,replica-2")
        rename_table(cluster, "damaged", "orders")
    finally:
        os.kill(paused_id, signal.SIGCONT)
    start_nodes(cluster, "replica-1")
    results = {f"replica-{replica}": query_after_rebuild(cluster, replica) for replica in (2, 1)}
    cluster.run_command("cluster", "stop-node", "replica-3")
    results["dispatcher"] = cluster.retry_transaction(QUERY)
    if any(rows != [(1,)] for rows in results.values()):
        pytest.fail(f"expected only row 1, got {results}")

    rebuild_count = read_log(cluster, "replica-1").count("rebuilding:")
    cluster.run_command("cluster", "stop-node", "replica-1")
    start_nodes(cluster, "replica-1")
    cluster.wait_for_replica(1)
    if read_log(cluster, "replica-1").count("rebuilding:") != rebuild_count:
        pytest.fail("replica-1 was rebuilt again after a restart")
