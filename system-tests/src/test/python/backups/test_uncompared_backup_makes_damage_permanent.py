"""A base backup that is taken while one replica answers does not turn a zeroed page of that replica into lost commits.

Trigger: one of two replicas is stopped, with intact data. The other has a heap page of zeros that is not in its buffers.
The log then grows by 1.25 backup intervals.

Former cause: such a backup is stored without a comparison, and a page of zeros passed for one that was never used. `restore`
then lacked acknowledged rows, and after the log's retention the returning replica replaced its intact data with that backup.
"""

import os

from support.backups import FREQUENT_BACKUP_SETTINGS, truncate_log
from support.cluster import Cluster
from support.nodes import get_metric, read_log, start_nodes
from support.sales_table import ROW_COUNT, count_sales, create_sales, zero_page_of_first_seat
from support.waiting import wait_for_result

# These only make a base backup due after little data. The log keeps its default retention.
EARLY_BACKUP_SETTINGS = {"backup.interval_kb": 1024, "backup.interval_percent": 0}


def damage_only_replica(cluster):
    create_sales(cluster)
    assert count_sales(cluster, 2) == ROW_COUNT
    cluster.run_command("cluster", "stop-node", "replica-2")
    zero_page_of_first_seat(cluster)


def count_restored_rows(is_backup_due):
    with Cluster(replicas=2, dispatchers=1, settings=EARLY_BACKUP_SETTINGS) as cluster:
        damage_only_replica(cluster)
        if is_backup_due:
            cluster.retry_transaction("CREATE TABLE filler (content text)")
            for _ in range(10):
                cluster.retry_transaction("INSERT INTO filler VALUES (%s)", (os.urandom(75_000).hex(),))
            wait_for_result(lambda: get_metric(cluster, "certifier-1", "certifier_retained_version") > 1
                            or "has only zeros" in read_log(cluster, "certifier-1"), "a base backup, or its refusal")
        backup_directory = f"{cluster.work_directory}/backup"
        cluster.run_command("backup", "--to", backup_directory)
        cluster.run_command("cluster", "down")
        with Cluster(replicas=1, dispatchers=1) as target:
            target.run_command("restore", "--from", backup_directory)
            return count_sales(target, 1)


def test_restore_has_all_rows():
    row_count = count_restored_rows(is_backup_due=True)
    assert row_count == ROW_COUNT, f"the restored table has {row_count} rows"


def test_returning_replica_keeps_its_rows():
    """The settings replace an outage of more than 2 hours."""
    with Cluster(replicas=2, dispatchers=1, settings=FREQUENT_BACKUP_SETTINGS) as cluster:
        damage_only_replica(cluster)
        for _ in range(2):
            cluster.retry_transaction("CREATE TABLE IF NOT EXISTS filler (content text)")
            cluster.retry_transaction("INSERT INTO filler VALUES (%s)", (os.urandom(150_000).hex(),))
            truncate_log(cluster, 15)
        start_nodes(cluster, "replica-2")
        row_count = count_sales(cluster, 2)
        assert row_count == ROW_COUNT, f"replica-2 has {row_count} rows: {cluster.run_command('verify', check=False).stdout}"


def test_control_without_base_backup():
    assert count_restored_rows(is_backup_due=False) == ROW_COUNT
