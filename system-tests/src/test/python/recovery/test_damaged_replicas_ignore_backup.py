"""If the data of every replica is damaged, none is rebuilt, although the certifiers hold all of it.

Trigger: all replicas crash together, and each one returns with a damaged file: here a table file that has shrunk, or a WAL
directory that has lost its segments. With one replica, or with one of two down, a single damaged disk suffices.

Effect: each agent restarts its engine every 5 s without end, and clients get 57P03, until an operator deletes a data
directory. The same replicas recover in seconds if their disks are empty. No document names that remedy.

Cause: ReplicaAgent.rebuildIfHelpful asks Rebuilder.checkRebuildHelps, and Rebuilder.hasHelpfulSource requires a peer that can
open an image. The base backup and the log of the certifiers do not count as a source there.
"""

import glob
import os

import pytest

from support.backups import BACKUP_SETTINGS, trigger_backup
from support.cluster import Cluster
from support.known_issues import known_issue
from support.nodes import delete_data, get_data_directory, kill_nodes, start_nodes
from support.replicas import flush_table
from support.sql import execute_with_retry

REPLICA_IDS = ["replica-1", "replica-2"]
ROW_COUNT = 5000
RECOVERY_TIMEOUT_SECONDS = 60


def truncate_table_files(cluster, table_paths):
    for path in table_paths:
        os.truncate(path, 8192)


def delete_wal_segments(cluster, table_paths):
    for replica_id in REPLICA_IDS:
        for path in glob.glob(f"{get_data_directory(cluster, replica_id)}/engine/data/pg_wal/0*"):
            os.remove(path)


def delete_data_directories(cluster, table_paths):
    delete_data(cluster, *REPLICA_IDS)


def check_recovery(damage_disks):
    with Cluster(dispatchers=1, settings=BACKUP_SETTINGS | {"postgres.shared_buffers_mb": 32}) as cluster:
        cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY, holder int)")
        cluster.retry_transaction(f"INSERT INTO seats SELECT generate_series(1, {ROW_COUNT}), 7")
        if not trigger_backup(cluster):
            raise RuntimeError("no base backup was logged")
        for replica in (1, 2):
            cluster.retry_transaction("SELECT count(holder), now() FROM seats", replica=replica)
        table_paths = [flush_table(cluster, replica_id, "public.seats") for replica_id in REPLICA_IDS]
        kill_nodes(cluster, *REPLICA_IDS)
        damage_disks(cluster, table_paths)
        start_nodes(cluster, *REPLICA_IDS)

        rows, error = execute_with_retry(cluster, "SELECT count(holder), random() >= 0 FROM seats", RECOVERY_TIMEOUT_SECONDS)
        details = [cluster.get_node(replica_id)["detail"] for replica_id in REPLICA_IDS]
        assert rows == [(ROW_COUNT, True)], f"no replica serves after {RECOVERY_TIMEOUT_SECONDS} s: {error}; {details}"


@known_issue("no replica serves after")
@pytest.mark.parametrize("damage_disks", [truncate_table_files, delete_wal_segments])
def test_damaged_replicas_recover_from_backup(damage_disks):
    check_recovery(damage_disks)


def test_control_empty_replicas_recover_from_backup():
    check_recovery(delete_data_directories)
