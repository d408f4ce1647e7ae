"""A base backup completes although its WAL exceeds `postgres.max_backup_wal_mb`.

Trigger: the source finishes 12 WAL segments during a slow copy, and may retain 4 of them.
Former cause: the WAL was copied only after the base files.
"""

import glob

import pytest

from support.backups import BACKUP_SETTINGS, grow_log
from support.nodes import delete_data, get_data_directory, kill_nodes, read_log, start_nodes
from support.replicas import execute_on_server
from support.sql import execute_with_retry
from support.waiting import wait_for_result, wait_until

SEGMENT_COUNT = 12
SETTINGS = BACKUP_SETTINGS | {"backup.rate_mb_per_second": 1, "postgres.max_wal_size_mb": 64, "postgres.max_backup_wal_mb": 64}


@pytest.mark.cluster(replicas=1, dispatchers=1, settings=SETTINGS)
def test_backup_streams_wal(cluster):
    backup_directory = f"{get_data_directory(cluster, 'certifier-1')}/backups"

    def has_ended():
        log = read_log(cluster, "certifier-1")
        return "stored backup" in log or "no backup was stored" in log

    cluster.retry_transaction("CREATE TABLE sales (id int PRIMARY KEY)")
    grow_log(cluster)
    wait_for_result(lambda: "taking backup" in read_log(cluster, "certifier-1"), "the start of a backup")
    for number in range(SEGMENT_COUNT):
        cluster.retry_transaction(f"INSERT INTO sales VALUES ({number})")
        cluster.retry_transaction("SELECT count(*), now() FROM sales")
        [(name,)] = execute_on_server(cluster, "replica-1", "SELECT pg_walfile_name(pg_switch_wal() - 1)")
        wait_for_result(lambda: glob.glob(f"{backup_directory}/*/log/files/data/pg_wal/{name}") or has_ended(),
                        f"the copy of segment {name}")
    assert wait_until(has_ended, 240), "the backup has not ended"
    assert "no backup was stored" not in read_log(cluster, "certifier-1")

    kill_nodes(cluster, "replica-1")
    delete_data(cluster, "replica-1")
    start_nodes(cluster, "replica-1")
    assert execute_with_retry(cluster, "SELECT count(*) FROM sales", 240)[0] == [(SEGMENT_COUNT,)]
    assert "copying the data from certifier-1" in read_log(cluster, "replica-1")
