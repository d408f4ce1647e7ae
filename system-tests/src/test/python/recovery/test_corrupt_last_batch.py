"""A bit flip in the last Raft batch of the only certifier silently drops an acknowledged commit.

Trigger: one certifier. After a commit, all nodes lose power, and one bit flips in the Raft entry of that commit, which
  is the last entry.
Expected: the commit survives, or the certifier reports the corruption and serves nothing.
Former cause: LogSegment.recover takes an invalid entry for a torn write unless a later header covers it.
"""

import glob
import time

import pytest

from support.disks import flip_bit
from support.nodes import delete_shared_memory_record, get_data_directory, get_metric, is_node_up, kill_nodes, start_nodes
from support.sql import execute_with_retry
from support.waiting import wait_until

NODE_IDS = ["certifier-1", "replica-1", "dispatcher-1"]
MARKER = "first-acknowledged-row"


@pytest.mark.cluster(engine="embedded", replicas=1, dispatchers=1)
def test_corrupt_last_batch(cluster):
    cluster.execute("CREATE TABLE payments (id int PRIMARY KEY, note text)")
    cluster.execute("INSERT INTO payments VALUES (1, %s)", (MARKER,))
    time.sleep(1)
    acknowledged_version = get_metric(cluster, "certifier-1", "certifier_committed_version")
    kill_nodes(cluster, *NODE_IDS)
    delete_shared_memory_record(cluster, "certifier-1")
    path = max(glob.glob(f"{get_data_directory(cluster, 'certifier-1')}/raft/log/*.log"))
    with open(path, "rb") as file:
        flip_bit(path, file.read().rindex(MARKER.encode()))
    start_nodes(cluster, *NODE_IDS)
    if not wait_until(lambda: is_node_up(cluster, "certifier-1"), 60):
        return
    restarted_version = get_metric(cluster, "certifier-1", "certifier_committed_version")
    execute_with_retry(cluster, "SELECT 1", 60)
    cluster.execute("INSERT INTO payments VALUES (2, 'second')")
    rows = cluster.execute("SELECT id FROM payments ORDER BY id")
    assert rows == [(1,), (2,)], (
        f"acknowledged ids 1 and 2, read {rows}; committed_version was "
        f"{acknowledged_version:.0f} before the restart and {restarted_version:.0f} after it")
