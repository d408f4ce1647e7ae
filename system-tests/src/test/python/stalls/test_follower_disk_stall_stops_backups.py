"""One follower with a hung disk stops all base backups, and with them the truncation of the log.

Requires gcc.
Trigger: three certifiers. Each fsync of the first follower blocks. A backup becomes due.
Expected: the two healthy certifiers take the backup and truncate their logs.
Former cause: BackupManager.delegateBackup waits for the follower without a deadline, and isJobRunning blocks any other
  attempt.
"""

import os
import pathlib

import pytest

from support.backups import FREQUENT_BACKUP_SETTINGS
from support.disks import enable_disk_faults, get_fault_path
from support.nodes import get_leader_id, get_metric
from support.waiting import wait_until

CERTIFIER_IDS = ["certifier-1", "certifier-2", "certifier-3"]


@pytest.mark.cluster(engine="embedded", replicas=1, certifiers=3, dispatchers=1, settings=FREQUENT_BACKUP_SETTINGS)
def test_follower_disk_stall_stops_backups(cluster):
    enable_disk_faults(cluster, *CERTIFIER_IDS)
    cluster.execute("CREATE TABLE documents (content text)")
    leader_id = get_leader_id(cluster)
    follower_id = next(node_id for node_id in CERTIFIER_IDS if node_id != leader_id)
    fault_path = pathlib.Path(get_fault_path(cluster, follower_id, "stall"))
    fault_path.touch()
    try:
        for _ in range(10):
            cluster.execute("INSERT INTO documents VALUES (%s)", (os.urandom(50_000).hex(),))
        if wait_until(lambda: get_metric(cluster, leader_id, "certifier_retained_version") > 1, 100, 1):
            return
        pytest.fail(f"no backup 100 s after it was due, with a hung disk on {follower_id}; "
                    f"health={cluster.get_status()['health']}, backup_failures_total="
                    f"{get_metric(cluster, leader_id, 'certifier_backup_failures_total'):.0f}")
    finally:
        fault_path.unlink(missing_ok=True)
