"""A skipped version does not return through a base backup that only an unreachable certifier holds.

Trigger: replica-2 is damaged and down, so a follower stores a base backup of replica-1 that includes a version which
replica-2 cannot apply. That follower is paused before the other certifiers have fetched the backup, which takes hours for
large data. The operator runs `skip-version --without=replica-1`. The follower then resumes, and replica-1 is started.
"""

import contextlib
import os

from support.backups import FREQUENT_BACKUP_SETTINGS
from support.cluster import Cluster
from support.data_loss import CERTIFIER_IDS
from support.nodes import get_process_id, read_log, start_nodes
from support.processes import pause_processes
from support.replicas import execute_on_server, read_replicas
from support.waiting import wait_for_result, wait_until

SETTINGS = FREQUENT_BACKUP_SETTINGS | {"backup.rate_mb_per_second": 4}


def list_backup_holders(cluster):
    return [node_id for node_id in CERTIFIER_IDS if "stored backup" in read_log(cluster, node_id)]


def check_rows_after_skip(pauses_holder):
    with Cluster(certifiers=3, dispatchers=1, settings=SETTINGS) as cluster:
        cluster.retry_transaction("CREATE TABLE items (id int PRIMARY KEY); CREATE TABLE filler (content text)")
        cluster.retry_transaction("INSERT INTO items VALUES (1)")
        cluster.retry_transaction("SELECT id, random() FROM items", replica=2)
        execute_on_server(cluster, "replica-2", "SET TRANSACTION READ WRITE; SET session_replication_role = replica;"
                          " DELETE FROM items; COMMIT")
        cluster.run_command("cluster", "stop-node", "replica-2")
        cluster.retry_transaction("UPDATE items SET id = 2; INSERT INTO items VALUES (3)")
        version = cluster.get_committed_version()
        cluster.retry_transaction("INSERT INTO filler VALUES (%s)", (os.urandom(200_000).hex(),))
        [holder_id] = wait_for_result(lambda: list_backup_holders(cluster), "a base backup")

        with pause_processes([get_process_id(cluster, holder_id)]) if pauses_holder else contextlib.nullcontext():
            cluster.run_command("cluster", "stop-node", "replica-1")
            start_nodes(cluster, "replica-2")
            result = cluster.run_command("skip-version", str(version), "--without=replica-1", check=False)
        if result.returncode != 0:
            assert "was not skipped" in result.stderr and "backup" in result.stderr, result.stderr
            return
        start_nodes(cluster, "replica-1")
        assert wait_until(lambda: "rebuilding:" in read_log(cluster, "replica-1"), 30), "replica-1 is not rebuilt"
        rows_by_replica = read_replicas(cluster, "SELECT id FROM items WHERE id = 3 AND random() >= 0")
        assert rows_by_replica == {1: [], 2: []}, f"the skipped row by replica: {rows_by_replica}"


def test_skipped_version_returns_with_backup():
    check_rows_after_skip(pauses_holder=True)


def test_control_with_reachable_holder():
    check_rows_after_skip(pauses_holder=False)
