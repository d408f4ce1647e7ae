"""Lazy replicas take over under load when all others die, and no read misses an acknowledged commit."""

import concurrent.futures
import contextlib
import threading

import pytest

from support.nodes import kill_nodes
from support.sql import retry_transaction
from support.waiting import wait_for_result

WRITER_COUNT = 6
REPLICA_IDS = {f"replica-{number}" for number in range(1, 5)}


def run_writer(cluster, row_id, counts, stop_event):
    """Increments its own row, and reads it back after each commit."""
    with contextlib.closing(cluster.connect_with_retry()) as connection:
        while not stop_event.is_set():
            retry_transaction(connection, "UPDATE counters SET total = total + 1 WHERE id = %s", (row_id,))
            counts[row_id] += 1
            # random() keeps the dispatcher's caches from answering.
            rows = retry_transaction(connection, "SELECT total, random() FROM counters WHERE id = %s", (row_id,))
            assert rows[0][0] == counts[row_id]


def list_lazy_ids(cluster):
    return {node["id"] for node in cluster.get_status()["nodes"] if node["detail"].startswith("lazy")}


@pytest.mark.cluster(replicas=len(REPLICA_IDS), dispatchers=1)
def test_failover_to_lazy_replica(cluster):
    cluster.execute("CREATE TABLE counters (id int PRIMARY KEY, total int);"
                    f"INSERT INTO counters SELECT generate_series(0, {WRITER_COUNT - 1}), 0")
    counts = [0] * WRITER_COUNT
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(run_writer, cluster, row_id, counts, stop_event) for row_id in range(WRITER_COUNT)]
        try:
            lazy_ids = wait_for_result(lambda: list_lazy_ids(cluster), "a lazy replica")
            kill_nodes(cluster, *REPLICA_IDS - lazy_ids)
            expected_count = sum(counts) + 300
            wait_for_result(lambda: sum(counts) >= expected_count or any(writer.done() for writer in writers),
                            "commits after the failover")
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()
    assert cluster.execute("SELECT id, total FROM counters ORDER BY id") == list(enumerate(counts))
    assert not list_lazy_ids(cluster)
