#!/usr/bin/python3
"""A replica with an empty disk waits forever for a corrupt writeset segment, although its peer has all data.

Class: hang (permanent loss of redundancy). Promises: G13, G16, O4, L11.
Trigger: one certifier and two replicas. A bit flips in a writeset segment between the base backup and the last
  Raft snapshot, and replica-2 loses its disk. The control flips no bit.
Expected: replica-2 copies replica-1 and serves, and a new base backup replaces the segment.
Actual: replica-2 copies the backup and stays "recovering" before the corrupt record. Each new backup fails with
  "only 1 replicas are in service", so replica-1 remains the only copy of the acknowledged row.
Cause: a circular wait. With one peer in service, SourceSelector prefers the backup, and selects the peer only
  after a failed replay. A missing record is no failure: RecordStream waits for a backup, which needs two replicas.
"""

import os
import pathlib
import time

from durability_support import (FREQUENT_BACKUP_SETTINGS, delete_data, execute_with_retry, flip_bit,
                                get_data_directory, is_node_up, kill_nodes, start_nodes, truncate_log)
from harness import Cluster, run_reproducer, wait_until

MARKER = "acknowledged-row"
TIMEOUT_SECONDS = 90


def reproduce(launcher, port, is_control):
    settings = FREQUENT_BACKUP_SETTINGS | {"certifier.snapshot_interval_kb": 64}
    with Cluster(launcher, port, dispatchers=1, settings=settings) as cluster:
        cluster.execute("CREATE TABLE payments (id int PRIMARY KEY, note text)")
        if not truncate_log(cluster):
            raise RuntimeError("no base backup was stored")
        cluster.execute("INSERT INTO payments VALUES (1, %s)", [MARKER + os.urandom(50000).hex()])
        time.sleep(4)
        # The record of the replicas' own version is then in another segment.
        cluster.execute("UPDATE payments SET note = 'paid'")
        kill_nodes(cluster, "replica-2", "certifier-1")
        delete_data(cluster, "replica-2")
        if not is_control:
            [path] = [path for path in pathlib.Path(get_data_directory(cluster, "certifier-1"), "writesets").iterdir()
                      if path.is_file() and MARKER.encode() in path.read_bytes()]
            flip_bit(path, path.read_bytes().index(MARKER.encode()))
        start_nodes(cluster, "certifier-1")
        if execute_with_retry(cluster, "SELECT id FROM payments", 60)[0] != [(1,)]:
            raise RuntimeError("replica-1 does not serve the row after 60 s")
        start_nodes(cluster, "replica-2")
        if wait_until(lambda: is_node_up(cluster, "replica-2"), TIMEOUT_SECONDS):
            return True, "replica-2 serves"
        details = {node["id"]: node["detail"] for node in cluster.get_status()["nodes"]}
        return False, f"replica-2 is not up after {TIMEOUT_SECONDS} s: {details}"


run_reproducer(reproduce)
