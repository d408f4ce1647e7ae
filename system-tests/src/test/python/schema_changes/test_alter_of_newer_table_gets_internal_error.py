"""ALTER TABLE of a table that is newer than the transaction's snapshot fails with an internal error that no client retries.

Trigger: at the default isolation level and without a fault, a migration takes its snapshot, another transaction creates a
table or attaches a partition, and the migration alters that table or the partition's parent.

Effect: 42710 (trigger "lazyrep_capture_truncate" ... is an internal or a child trigger), or 21000 (more than one row returned
by a subquery). One PostgreSQL server commits, and the manual allows 40001. Nothing is changed.

Cause: on_ddl_end (ddl-capture.sql) reads the catalogs with the transaction's snapshot, and relies on check_relation_versions
(ddl-checks.sql) to detect a newer definition. That sees only the transaction's own pg_class row of a new table, so
install_trigger (capture.sql) misses the existing trigger. It also does not cover the partitions that the snapshot's
pg_inherits lacks.
"""

import contextlib

import pytest

from support.cluster import Cluster
from support.known_issues import known_issue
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


@known_issue("assert '(42710|21000)' in")
@pytest.mark.parametrize("change", CHANGES)
def test_migration_commits_or_can_be_retried(running_cluster, change):
    check_migration(running_cluster, ["BEGIN", "SELECT now()"], *CHANGES[change])


@pytest.mark.parametrize("change", CHANGES)
def test_control_without_older_snapshot(running_cluster, change):
    check_migration(running_cluster, ["BEGIN"], *CHANGES[change])
