"""A replica with an empty disk waits forever for a corrupt writeset segment, although its peer has all data.

Trigger: one certifier and two replicas. A bit flips in a writeset segment between the base backup and the last Raft
  snapshot, and replica-2 loses its disk.
Expected: replica-2 copies replica-1 and serves, and a new base backup replaces the segment.
Former cause: a circular wait. With one peer in service, SourceSelector prefers the backup, and selects the peer only
  after a failed replay. A missing record is no failure: RecordStream waits for a backup, which needs two replicas.
"""

import os
import pathlib
import time

import pytest

from support.backups import FREQUENT_BACKUP_SETTINGS, truncate_log
from support.cluster import Cluster
from support.disks import flip_bit
from support.nodes import delete_data, get_data_directory, is_node_up, kill_nodes, start_nodes
from support.sql import execute_with_retry
from support.waiting import wait_until

MARKER = "acknowledged-row"
TIMEOUT_SECONDS = 90


def test_rebuild_waits_for_corrupt_segment():
    settings = FREQUENT_BACKUP_SETTINGS | {"certifier.snapshot_interval_kb": 64}
    with Cluster(dispatchers=1, settings=settings) as cluster:
        cluster.execute("CREATE TABLE payments (id int PRIMARY KEY, note text)")
        if not truncate_log(cluster):
            raise RuntimeError("no base backup was stored")
        cluster.execute("INSERT INTO payments VALUES (1, %s)", [MARKER + os.urandom(50000).hex()])
        time.sleep(4)
        # The record of the replicas' own version is then in another segment.
        cluster.execute("UPDATE payments SET note = 'paid'")
        kill_nodes(cluster, "replica-2", "certifier-1")
        delete_data(cluster, "replica-2")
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
