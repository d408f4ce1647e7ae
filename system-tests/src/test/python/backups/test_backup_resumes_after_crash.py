"""A base backup continues after a crash of its certifier or its source, and a replica can be rebuilt from it.

Former causes: BackupManager deleted every incomplete image that the log did not name, and a new image used none of its blocks.
"""

import glob
import os
import re

import pytest

from support.backups import BACKUP_SETTINGS, grow_log
from support.nodes import delete_data, get_data_directory, kill_nodes, read_log, start_nodes
from support.sql import execute_with_retry
from support.waiting import wait_for_result


def measure_copied_bytes(cluster):
    pattern = f"{get_data_directory(cluster, 'certifier-1')}/backups/*/files/data/base/*/*"
    return sum(map(os.path.getsize, glob.glob(pattern)))


@pytest.mark.cluster(replicas=2, dispatchers=1, settings=BACKUP_SETTINGS | {"backup.rate_mb_per_second": 1})
def test_backup_resumes_after_crash(cluster):
    grow_log(cluster)
    # The copy is synced every 4 MB.
    wait_for_result(lambda: measure_copied_bytes(cluster) > 9 << 20, "the copy of 9 MB")
    cluster.retry_transaction("INSERT INTO events VALUES ('during the copy')")
    kill_nodes(cluster, "certifier-1")
    [backup_id] = re.findall(r"taking backup (\S+)", read_log(cluster, "certifier-1"))

    cluster.run_command("cluster", "up", "--set=backup.rate_mb_per_second=100")
    [stored_id] = wait_for_result(lambda: re.findall(r"stored backup (\S+)", read_log(cluster, "certifier-1")), "a backup")
    assert stored_id == backup_id, "the backup has started over"
    assert int(re.search(r"resuming backup \S+ at (\d+) of", read_log(cluster, "certifier-1"))[1]) > 0

    kill_nodes(cluster, "replica-2")
    delete_data(cluster, "replica-2")
    start_nodes(cluster, "replica-2")
    assert execute_with_retry(cluster, "SELECT count(*) FROM events", 120, replica=2)[0] == [(41,)]
    assert "copying the data from certifier-1" in read_log(cluster, "replica-2")
    cluster.run_command("verify")


@pytest.mark.cluster(replicas=2, dispatchers=1, settings=BACKUP_SETTINGS | {"backup.rate_mb_per_second": 1})
def test_backup_resumes_after_crash_of_source(cluster):
    grow_log(cluster)
    # The backup then waits for two minutes.
    wait_for_result(lambda: measure_copied_bytes(cluster) > 17 << 20, "the copy of 17 MB")
    [source_id] = re.findall(r"taking backup \S+ from (\S+)", read_log(cluster, "certifier-1"))
    kill_nodes(cluster, source_id)
    cluster.retry_transaction("ALTER TABLE events ADD is_changed boolean; UPDATE events SET is_changed = true")
    start_nodes(cluster, source_id)

    wait_for_result(lambda: "stored backup" in read_log(cluster, "certifier-1"), "a backup")
    log = read_log(cluster, "certifier-1")
    assert sum(map(int, re.findall(r"(\d+) MB of the earlier copy were unchanged", log))) > 8, "the backup has started over"

    kill_nodes(cluster, "replica-2")
    delete_data(cluster, "replica-2")
    start_nodes(cluster, "replica-2")
    assert execute_with_retry(cluster, "SELECT count(is_changed) FROM events", 120, replica=2)[0] == [(40,)]
    assert "copying the data from certifier-1" in read_log(cluster, "replica-2")
    cluster.run_command("verify")
