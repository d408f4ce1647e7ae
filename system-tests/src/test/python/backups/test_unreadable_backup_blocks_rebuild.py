"""One unreadable backup file on one certifier keeps every replica from being restored.

Requires gcc.
Trigger: three certifiers hold the base backup. Reads of its file fail with EIO on certifier-1, as with a bad sector.
  The replicas lose their disks.
Expected: they restore the intact copy of certifier-2 or certifier-3.
Former cause: ImageDirectory.readBlock marks a copy incomplete only after a checksum mismatch, so after a read error
  BackupStore still offers it and counts as its holder.
"""

import glob
import os

import pytest

from support.backups import FREQUENT_BACKUP_SETTINGS, truncate_log
from support.disks import enable_disk_faults, get_fault_path
from support.nodes import delete_data, get_data_directory, kill_nodes, start_nodes
from support.sql import execute_with_retry
from support.waiting import wait_until

CERTIFIER_IDS = ["certifier-1", "certifier-2", "certifier-3"]
REPLICA_IDS = ["replica-1", "replica-2"]


def has_one_common_backup(cluster):
    listings = [os.listdir(f"{get_data_directory(cluster, node_id)}/backups") for node_id in CERTIFIER_IDS]
    return all(len(listing) == 1 and listing == listings[0] for listing in listings)


@pytest.mark.cluster(engine="embedded", certifiers=3, dispatchers=1, settings=FREQUENT_BACKUP_SETTINGS)
def test_unreadable_backup_blocks_rebuild(cluster):
    enable_disk_faults(cluster, "certifier-1")
    cluster.execute("CREATE TABLE seats (id int PRIMARY KEY)")
    cluster.execute("INSERT INTO seats VALUES (1)")
    if not (truncate_log(cluster) and wait_until(lambda: has_one_common_backup(cluster), 30)):
        raise RuntimeError("the certifiers hold no common base backup")
    path = glob.glob(f"{get_data_directory(cluster, 'certifier-1')}/backups/*/files/checkpoint")[0]
    os.symlink(path, get_fault_path(cluster, "certifier-1", "unreadable"))

    kill_nodes(cluster, *REPLICA_IDS)
    delete_data(cluster, *REPLICA_IDS)
    start_nodes(cluster, *REPLICA_IDS)

    rows, error = execute_with_retry(cluster, "SELECT id FROM seats", 70)
    if rows == [(1,)]:
        return
    pytest.fail(f"after 70 s: rows={rows}, error={error}; certifier-1 is "
                f"{cluster.get_node('certifier-1')['state']}; replica-1: {cluster.get_node('replica-1')['detail']}")
