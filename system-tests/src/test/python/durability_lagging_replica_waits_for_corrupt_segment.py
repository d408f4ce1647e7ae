#!/usr/bin/python3
"""A replica that lacks a version of a corrupt segment waits for a base backup, which waits for that replica.

Class: hang (permanent loss of redundancy). Promises: G16, G13, L11.
Trigger: one certifier and two replicas. replica-2 is stopped during a commit, and a bit flips in the writeset
  segment of that commit, which is older than the last Raft snapshot. The control flips no bit.
Expected: replica-2 is rebuilt from replica-1 and serves, and a new base backup replaces the segment.
Actual: replica-2 stays "recovering", and each base backup fails with "only 1 replicas are in service".
Cause: RecordStream waits for a missing record until a backup truncates it. BackupJob needs two replicas in service.
"""

import os
import pathlib
import time

from durability_support import (execute_with_retry, flip_bit, get_data_directory, is_node_up,
                                kill_nodes, start_nodes)
from harness import Cluster, run_reproducer, wait_until

MARKER = "acknowledged-row"
TIMEOUT_SECONDS = 90


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1, settings={"certifier.snapshot_interval_kb": 64}) as cluster:
        cluster.execute("CREATE TABLE payments (id int PRIMARY KEY, note text)")
        cluster.run_command("verify")
        cluster.run_command("cluster", "stop-node", "replica-2")
        cluster.execute("INSERT INTO payments VALUES (1, %s)", [MARKER + os.urandom(50000).hex()])
        time.sleep(4)
        kill_nodes(cluster, "certifier-1")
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
