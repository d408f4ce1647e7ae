"""After one bit flip in the only certifier's writeset log, restarted replicas with all data never serve.

Trigger: a cluster with one certifier is stopped, and a bit of its last writeset segment flips. The record is older than
  the last Raft snapshot; a low certifier.snapshot_interval_kb avoids writing 128 MB for that.
Expected: the replicas, which hold the committed version, serve, and a new backup replaces the segment.
Former cause: a circular wait. WritesetStream verifies a replica's position with the log record of its own version,
  which is in the corrupt segment, and BackupJob copies only replicas that are in service.
"""

import os
import pathlib
import time

import pytest

from support.disks import flip_bit
from support.nodes import get_data_directory, is_node_up, start_nodes
from support.sql import execute_with_retry
from support.waiting import wait_until

MARKER = "last-acknowledged-row"


@pytest.mark.cluster(dispatchers=1, settings={"certifier.snapshot_interval_kb": 64})
def test_corrupt_segment_blocks_replica_start(cluster):
    cluster.execute("CREATE TABLE payments (id int PRIMARY KEY, note text)")
    cluster.execute("INSERT INTO payments VALUES (1, %s)", [MARKER + os.urandom(50000).hex()])
    time.sleep(4)
    for node_id in "replica-1", "replica-2", "certifier-1":
        cluster.run_command("cluster", "stop-node", node_id)
    [path] = [path for path in pathlib.Path(get_data_directory(cluster, "certifier-1"), "writesets").iterdir()
              if path.is_file() and MARKER.encode() in path.read_bytes()]
    flip_bit(path, path.read_bytes().index(MARKER.encode()))
    start_nodes(cluster, "certifier-1", "replica-1")
    rows, error = execute_with_retry(cluster, "SELECT id FROM payments", 50)
    is_second_up = False
    if rows == [(1,)]:
        # The position of replica-2 is then no longer the committed one.
        cluster.execute("INSERT INTO payments VALUES (2)")
        start_nodes(cluster, "replica-2")
        is_second_up = wait_until(lambda: is_node_up(cluster, "replica-2"), 50)
    details = {node["id"]: node["detail"] for node in cluster.get_status()["nodes"]}
    assert bool(is_second_up), f"rows={rows} error={error}; {details}"
