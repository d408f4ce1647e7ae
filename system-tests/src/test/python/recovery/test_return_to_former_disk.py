"""A certifier that returns to its former machine and disk elects a leader that lacks a commit.

Trigger: certifier-2 moves to another machine, which is modelled by a second data directory and a second shared-memory
  directory. certifier-3 stops. certifier-1 and the moved node commit a row, and both stop. certifier-2 starts on its
  former machine while its record there is valid, and certifier-3 starts. The test raises
  certifier.shared_memory_lifetime_ms from 30 to 200 s, so that the result does not depend on the speed of the machine.
Expected: the old disk does not vote, so clients get 57P03 or see the row.
Former cause: NodeStorage.checkCompleteness confirms a disk that matches a record for which SharedMemoryRecord.isCurrent
  holds.
"""

import re
import shutil
import subprocess
import tempfile

from support.cluster import LAUNCHER, Cluster
from support.nodes import is_node_up, kill_nodes, read_config, start_nodes
from support.sql import execute_with_retry
from support.waiting import wait_until


def write_moved_config(cluster, shared_memory_directory):
    text = read_config(cluster).replace('"data/certifier-2"', '"data/certifier-2-moved"')
    text = re.sub(r"^\[settings\]$", f'[settings]\ncertifier.shared_memory_directory = "{shared_memory_directory}"',
                  text, flags=re.M)
    path = f"{cluster.directory}/moved.toml"
    with open(path, "w") as file:
        file.write(text)
    return path


def start_moved_node(cluster, config_path):
    return subprocess.Popen([LAUNCHER, "node", "--config", config_path, "--id", "certifier-2"],
                            env=cluster.environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def test_return_to_former_disk():
    settings = {"certifier.shared_memory_lifetime_ms": 200_000}
    with Cluster(engine="embedded", replicas=1, certifiers=3, dispatchers=1,
                 settings=settings) as cluster:
        cluster.execute("CREATE TABLE seats (id int PRIMARY KEY, holder text)")
        cluster.execute("INSERT INTO seats VALUES (1, 'free')")
        shared_memory_directory = tempfile.mkdtemp(prefix="repro-", dir="/dev/shm")
        config_path = write_moved_config(cluster, shared_memory_directory)
        kill_nodes(cluster, "certifier-2")
        process = start_moved_node(cluster, config_path)
        try:
            if not wait_until(lambda: is_node_up(cluster, "certifier-2"), 60):
                raise RuntimeError("the moved certifier-2 is not up after 60 s")
            kill_nodes(cluster, "certifier-3")
            row_count, error = execute_with_retry(cluster, "UPDATE seats SET holder = 'sold'", 30)
            if row_count != 1:
                raise RuntimeError(f"the update failed: {error}")
            process.kill()
            process.wait()
            kill_nodes(cluster, "certifier-1")

            start_nodes(cluster, "certifier-2")
            start_nodes(cluster, "certifier-3")
            first_rows, _ = execute_with_retry(cluster, "SELECT holder FROM seats", 30)
            start_nodes(cluster, "certifier-1")
            # The dispatcher and the replica remember the lost version until they restart.
            kill_nodes(cluster, "dispatcher-1", "replica-1")
            start_nodes(cluster, "dispatcher-1", "replica-1")
            final_rows, error = execute_with_retry(cluster, "SELECT holder FROM seats", 60)
            assert first_rows in (None, [("sold",)]) and final_rows == [("sold",)], (
                f"acknowledged 'sold'; read {first_rows} without certifier-1, and {final_rows or error} with it")
            return
        finally:
            process.kill()
            process.wait()
            shutil.rmtree(shared_memory_directory)
