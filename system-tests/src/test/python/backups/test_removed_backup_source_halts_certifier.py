"""A certifier starts although the source of its interrupted base backup has been removed from the cluster.

Trigger: a certifier copies a base backup from a replica. The certifier is killed and that replica is removed, as after the
outage of a zone that had both nodes. The incomplete image still has the replica's id.
"""

import re

import pytest

from support.backups import BACKUP_SETTINGS, grow_log
from support.cluster import Cluster
from support.nodes import get_process_id, is_node_up, kill_nodes, read_log
from support.waiting import wait_for_result

# The rate only makes the copy of a small database last as long as that of a large one.
SETTINGS = BACKUP_SETTINGS | {"backup.rate_mb_per_second": 1, "postgres.shared_buffers_mb": 32}


def find_running_backup(cluster, certifier_count):
    """Returns the ids of its certifier and of its source, or None."""
    for certifier_id in (f"certifier-{number}" for number in range(1, certifier_count + 1)):
        if match := re.search(r"taking backup \S+ from (\S+)", read_log(cluster, certifier_id)):
            return certifier_id, match[1]
    return None


def check_restart(certifier_count, removes_source):
    with Cluster(replicas=3, certifiers=certifier_count, dispatchers=1, settings=SETTINGS) as cluster:
        grow_log(cluster)
        certifier_id, source_id = wait_for_result(lambda: find_running_backup(cluster, certifier_count), "a base backup")
        cluster.retry_transaction("INSERT INTO events VALUES ('during the copy')")
        kill_nodes(cluster, certifier_id)
        other_replica_id = "replica-3" if source_id != "replica-3" else "replica-2"
        cluster.run_command("cluster", "remove-node", source_id if removes_source else other_replica_id)

        log_length = len(read_log(cluster, certifier_id))
        cluster.run_command("cluster", "start-node", certifier_id, check=False)

        def has_handled_interrupted_backup():
            return re.search(r"resuming backup|interrupted copy", read_log(cluster, certifier_id)[log_length:])

        wait_for_result(lambda: has_handled_interrupted_backup() or get_process_id(cluster, certifier_id) is None,
                        f"{certifier_id} to handle its interrupted backup")
        errors = re.findall(r"java\.lang\.\w+Exception.*", read_log(cluster, certifier_id)[log_length:])
        assert get_process_id(cluster, certifier_id), f"{certifier_id} halted after its start: {errors[-1:]}"
        wait_for_result(lambda: is_node_up(cluster, certifier_id), f"{certifier_id} to be up")
        cluster.retry_transaction("INSERT INTO events VALUES ('after the start')")
        if removes_source and certifier_count == 1:
            wait_for_result(lambda: "taking backup" in read_log(cluster, certifier_id)[log_length:], "a new backup")


@pytest.mark.parametrize("certifier_count", [1, 3])
def test_certifier_starts_after_removal_of_backup_source(certifier_count):
    check_restart(certifier_count, removes_source=True)


def test_control_certifier_starts_after_removal_of_other_replica():
    check_restart(1, removes_source=False)
