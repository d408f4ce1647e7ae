"""ALTER TABLE of a table that is newer than the transaction's snapshot must commit or get 40001.

Trigger: after a migration's snapshot, another transaction creates a table or attaches a partition. The migration alters that
table or the partition's parent.
Former cause: the capture read the catalogs with the snapshot, which lacks the table's triggers and the new partition. That gave
42710 or 21000, which no client retries.
"""

import contextlib

import pytest

from support.cluster import Cluster
from support.sql import execute, execute_all, retry_transaction, try_execute_all

SCHEMA = """
    DROP TABLE IF EXISTS refunds, payments, payments_2027;
    CREATE TABLE payments (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE payments_2026 PARTITION OF payments FOR VALUES FROM (0) TO (100);
    CREATE TABLE payments_2027 (id int PRIMARY KEY)"""
CHANGES = {
    "new_table": ("CREATE TABLE refunds (id int)", "ALTER TABLE refunds ADD COLUMN note text"),
    "attached_partition": ("ALTER TABLE payments ATTACH PARTITION payments_2027 FOR VALUES FROM (100) TO (200)",
                           "ALTER TABLE payments ADD COLUMN rank float8 DEFAULT random()"),
}


@pytest.fixture(scope="module")
def running_cluster():
    with Cluster() as cluster:
        yield cluster


def check_migration(cluster, prefix, other_change, migration):
    with contextlib.closing(cluster.connect()) as migrator, contextlib.closing(cluster.connect()) as other:
        retry_transaction(migrator, SCHEMA)
        execute_all(migrator, *prefix)
        execute(other, other_change)
        assert try_execute_all(migrator, migration, "COMMIT") in (None, "40001")


@pytest.mark.parametrize("change", CHANGES)
def test_migration_commits_or_can_be_retried(running_cluster, change):
    check_migration(running_cluster, ["BEGIN", "SELECT now()"], *CHANGES[change])


@pytest.mark.parametrize("change", CHANGES)
def test_control_without_older_snapshot(running_cluster, change):
    check_migration(running_cluster, ["BEGIN"], *CHANGES[change])
