"""A replica that lacks a version of a corrupt segment waits for a base backup, which waits for that replica.

Trigger: one certifier and two replicas. replica-2 is stopped during a commit, and a bit flips in the writeset segment
  of that commit, which is older than the last Raft snapshot.
Expected: replica-2 is rebuilt from replica-1 and serves, and a new base backup replaces the segment.
Former cause: RecordStream waits for a missing record until a backup truncates it. BackupJob needs two replicas in
  service.
"""

import os
import pathlib
import time

import pytest

from support.disks import flip_bit
from support.nodes import get_data_directory, is_node_up, kill_nodes, start_nodes
from support.sql import execute_with_retry
from support.waiting import wait_until

MARKER = "acknowledged-row"
TIMEOUT_SECONDS = 90


@pytest.mark.cluster(dispatchers=1, settings={"certifier.snapshot_interval_kb": 64})
def test_lagging_replica_waits_for_corrupt_segment(cluster):
    cluster.execute("CREATE TABLE payments (id int PRIMARY KEY, note text)")
    cluster.run_command("verify")
    cluster.run_command("cluster", "stop-node", "replica-2")
    cluster.execute("INSERT INTO payments VALUES (1, %s)", [MARKER + os.urandom(50000).hex()])
    time.sleep(4)
    kill_nodes(cluster, "certifier-1")
    [path] = [path for path in pathlib.Path(get_data_directory(cluster, "certifier-1"), "writesets").iterdir()
              if path.is_file() and MARKER.encode() in path.read_bytes()]
    flip_bit(path, path.read_bytes().index(MARKER.encode()))
    start_nodes(cluster, "certifier-1")
    if execute_with_retry(cluster, "SELECT id FROM payments", 60)[0] != [(1,)]:
        raise RuntimeError("replica-1 does not serve the row after 60 s")
    start_nodes(cluster, "replica-2")
    if wait_until(lambda: is_node_up(cluster, "replica-2"), TIMEOUT_SECONDS):
        return
    details = {node["id"]: node["detail"] for node in cluster.get_status()["nodes"]}
    pytest.fail(f"replica-2 is not up after {TIMEOUT_SECONDS} s: {details}")
