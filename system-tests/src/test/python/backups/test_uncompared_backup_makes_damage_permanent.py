"""A base backup that is taken while one replica answers turns that replica's damage into lost commits.

Trigger: one of two replicas is stopped, with intact data. The other has a heap page of zeros that is not in its buffers. The
log then grows by 1.25 backup intervals.

Effect: the certifiers store the damaged replica's files as the base backup. Every new `backup` directory starts there, so
`restore` exits with 0 and lacks acknowledged rows. If the outage outlasts the log's retention (2 hours by default), the
returning replica replaces its intact data with that backup, and `verify` then reports identical replicas.

Cause: BackupJob stores a backup without a comparison if no other replica answers, and nothing records that it is unconfirmed.
PageVerifier accepts a page of zeros that the server has not cached, although PageInventory lists it as initialized.
"""

import os

from support.backups import FREQUENT_BACKUP_SETTINGS, truncate_log
from support.cluster import Cluster
from support.known_issues import known_issue
from support.nodes import get_metric, start_nodes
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
            wait_for_result(lambda: get_metric(cluster, "certifier-1", "certifier_retained_version") > 1, "a base backup")
        backup_directory = f"{cluster.work_directory}/backup"
        cluster.run_command("backup", "--to", backup_directory)
        cluster.run_command("cluster", "down")
        with Cluster(replicas=1, dispatchers=1) as target:
            target.run_command("restore", "--from", backup_directory)
            return count_sales(target, 1)


@known_issue(r"the restored table has 4\d{3} rows")
def test_restore_has_all_rows():
    row_count = count_restored_rows(is_backup_due=True)
    assert row_count == ROW_COUNT, f"the restored table has {row_count} rows"


@known_issue(r"replica-2 has 4\d{3} rows")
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
