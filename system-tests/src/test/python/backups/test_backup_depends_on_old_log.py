"""After an upgrade, `backup` succeeds only once a restore needs no writeset of an old format.

Trigger: the certifier of the format 3 sample starts without a replica, and `backup` extends that sample's directory.
Expected: it exits with 1. When a replica serves, the certifier takes a base backup by itself, and `backup` adds it.
Former cause: only the growth of the log made a base backup due. Old writesets can be ambiguous (journal/old-logs.md).
"""

import pathlib
import re
import shutil
import subprocess

import pytest

from support.cluster import Cluster
from support.nodes import delete_data, delete_shared_memory_record, read_config, start_nodes
from support.waiting import wait_for_result

SAMPLE_ARCHIVE = pathlib.Path(__file__).resolve().parents[2] / "resources/formats/3-postgres.tar.gz"


def install_sample(cluster):
    cluster.run_command("cluster", "down")
    delete_shared_memory_record(cluster, "certifier-1")
    delete_data(cluster, "certifier-1", "replica-1", "dispatcher-1")
    subprocess.run(["tar", "-xzf", SAMPLE_ARCHIVE, "-C", cluster.directory], check=True)
    directory = pathlib.Path(cluster.directory)
    cluster_id = (directory / "cluster-id").read_text().strip()
    old_cluster_id = re.search(r'^id = "(\w+)"', read_config(cluster), re.M)[1]
    (directory / "lazyrep.toml").write_text(read_config(cluster).replace(old_cluster_id, cluster_id))


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_backup_depends_on_old_log(cluster):
    backup_directory = f"{cluster.directory}/backup"
    install_sample(cluster)
    start_nodes(cluster, "certifier-1")
    result = cluster.run_command("backup", "--to", backup_directory, check=False)
    assert result.returncode == 1 and "before the upgrade" in result.stderr, (
        f"without a base backup, backup exited with {result.returncode}: {result.stderr}")

    cluster.run_command("cluster", "up")
    wait_for_result(lambda: cluster.run_command("backup", "--to", backup_directory, check=False).returncode == 0,
                    "a successful backup")
    cluster.run_command("cluster", "down")
    shutil.rmtree(f"{backup_directory}/log")
    with Cluster(replicas=1, dispatchers=1) as target:
        target.run_command("restore", "--from", backup_directory)
        assert target.retry_transaction("SELECT name FROM fans ORDER BY id") == [("Zoë",), ("Li",)]
