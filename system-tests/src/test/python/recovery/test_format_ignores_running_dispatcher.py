"""`format` refuses while a dispatcher of the old history runs, or that dispatcher serves the restored data.

Trigger: for a restore in place, the operator deletes the data of the certifier and the replica, and runs `format` and
  `restore`. The dispatcher, which has no stored state, keeps running.
Expected: `format` exits with 1, or a query returns the restored row.
Former cause: FormatCommand.refuseExistingHistory saw no version in a dispatcher's status, and the new history has id 0
  again.
"""

import shutil
import subprocess

import pytest

from support.cluster import LAUNCHER
from support.sql import execute_with_retry

QUERY = "SELECT buyer FROM seats WHERE id = 1"


@pytest.mark.cluster(replicas=1, dispatchers=1, settings={"postgres.shared_buffers_mb": 64})
def test_format_ignores_running_dispatcher(cluster):
    backup_directory = f"{cluster.work_directory}/backup"
    cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY, buyer text); INSERT INTO seats VALUES (1, 'fan')")
    cluster.run_command("backup", "--to", backup_directory)
    for _ in range(5):
        cluster.retry_transaction("UPDATE seats SET buyer = NULL")
    for _ in range(20):
        cluster.retry_transaction(QUERY)
    for node_id in ["replica-1", "certifier-1"] + ([]):
        cluster.run_command("cluster", "stop-node", node_id)
        shutil.rmtree(f"{cluster.directory}/data/{node_id}", ignore_errors=True)
    result = subprocess.run([LAUNCHER, "format", "--config", f"{cluster.directory}/lazyrep.toml", "--id", "certifier-1"],
                            env=cluster.environment, timeout=120, capture_output=True, text=True)
    if result.returncode == 1:
        assert "dispatcher-1 is running" in result.stderr, f"format exited with 1: {result.stderr.strip()}"
        return
    cluster.run_command("cluster", "up", "--timeout=30", check=False)
    cluster.run_command("restore", "--from", backup_directory)
    rows, error = execute_with_retry(cluster, QUERY, 20)
    assert rows == [("fan",)], f"rows={rows}, error={error}, health={cluster.get_status()['health']}"
