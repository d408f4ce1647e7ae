"""A base backup stores a page whose checksum fails, and then replaces the intact backup and the log.

Trigger: one bit flips in a table file of one replica out of two, while the intact page is in that server's shared
  buffers. That replica is the source of the next base backup. Then the replicas lose their disks. No certifier has a
  fault.
Expected: the backup is rejected or has an intact page, and the restored replicas serve all rows.
Former cause: PostgresImage.readRange copies the files without verifying page checksums, unlike pg_basebackup.
  BackupJob.compareChecksums compares SQL scans of the running servers, which read shared buffers and no index, and not
  the copied bytes.
"""

import os
import re
import time

import pytest

from support.backups import FREQUENT_BACKUP_SETTINGS, trigger_backup, truncate_log
from support.disks import flip_bit
from support.nodes import delete_data, get_data_directory, kill_nodes, read_log, start_nodes
from support.sql import execute_with_retry

REPLICA_IDS = ["replica-1", "replica-2"]
ROW_COUNT = 100
PAGE_BYTES = 8192


@pytest.mark.cluster(dispatchers=1, settings=FREQUENT_BACKUP_SETTINGS)
def test_backup_stores_corrupt_page(cluster):
    cluster.execute("CREATE TABLE payments (id int PRIMARY KEY, amount int)")
    cluster.execute(f"INSERT INTO payments SELECT generate_series(1, {ROW_COUNT}), 1")
    # A read after the WAL flush sets the hint bits, so that no later read dirties the page.
    cluster.run_command("verify")
    time.sleep(2)
    cluster.run_command("verify")
    # Each replica is the source once, and the checkpoint of that backup writes the page.
    if not truncate_log(cluster):
        raise RuntimeError("no base backup was stored")
    last_source_number = re.findall(r"taking backup \S+ from replica-(\d)", read_log(cluster, "certifier-1"))[-1]
    next_source_number = 3 - int(last_source_number)
    relation_path = cluster.execute("SELECT pg_relation_filepath('payments')", replica=next_source_number)[0][0]
    path = f"{get_data_directory(cluster, f'replica-{next_source_number}')}/engine/data/{relation_path}"
    if os.path.getsize(path) < PAGE_BYTES:
        raise RuntimeError(f"{path} has no page")
    flip_bit(path, PAGE_BYTES - 4)
    is_backup_stored = trigger_backup(cluster, 40)
    time.sleep(2)

    kill_nodes(cluster, *REPLICA_IDS)
    delete_data(cluster, *REPLICA_IDS)
    start_nodes(cluster, *REPLICA_IDS)

    execute_with_retry(cluster, "SELECT count(*) FROM filler", 80)
    rows, error = execute_with_retry(cluster, "SELECT sum(amount) FROM payments", 40)
    if rows == [(ROW_COUNT,)]:
        return
    page_errors = {node_id: re.findall(r"invalid page in block.*", read_log(cluster, node_id))[-1:]
                   for node_id in REPLICA_IDS}
    backup_count = len(os.listdir(f"{get_data_directory(cluster, 'certifier-1')}/backups"))
    pytest.fail(f"rows={rows}, error={error}, is_backup_stored={is_backup_stored}, "
                f"backup_count={backup_count}, page_errors={page_errors}")
