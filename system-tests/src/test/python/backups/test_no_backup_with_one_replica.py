"""A base backup is stored while only one of two replicas is in service.

The log would otherwise grow until the certifiers refuse updates.
Trigger: one of two replicas is stopped when a base backup becomes due.
Expected: the certifiers store a backup within 40 s.
Former cause: BackupJob required a comparison with a second replica, also when the disk was low.
"""

import pytest

from support.backups import BACKUP_SETTINGS, grow_log, has_base_backup
from support.nodes import read_metric
from support.waiting import wait_until


@pytest.mark.cluster(engine="embedded", dispatchers=1, settings=BACKUP_SETTINGS)
def test_no_backup_with_one_replica(cluster):
    http_port = cluster.get_node("certifier-1")["http_port"]
    cluster.run_command("cluster", "stop-node", "replica-2")
    grow_log(cluster)
    if wait_until(lambda: has_base_backup(http_port), 40):
        return
    failure_count = read_metric(http_port, "lazyrep_certifier_backup_failures_total")
    pytest.fail(f"no base backup was stored within 40 s, and {failure_count:.0f} attempts failed")
