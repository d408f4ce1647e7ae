"""ADD COLUMN with a default and a CHECK must keep the commits that its table has got since the migration's snapshot.

Trigger: at snapshot isolation, the statement waits for an open writer of the table, or follows a query and another client's
commit.
Former cause: replicas replace all rows of such a table with those of a scan. That scan used the snapshot and left no lock, so
the table was not certified as queried.
"""

import concurrent.futures
import contextlib

import pytest

from support.cluster import Cluster
from support.sql import execute, execute_all, retry_transaction, try_execute_all

SCHEMA = """
    DROP TABLE IF EXISTS seats;
    CREATE TABLE seats (id int PRIMARY KEY, holder text, price int);
    INSERT INTO seats VALUES (1), (2)"""
SALE = ("UPDATE seats SET holder = 'A' WHERE id = 1", "DELETE FROM seats WHERE id = 2", "INSERT INTO seats VALUES (3, 'B')")
EXPECTED_ROWS = [(1, "A"), (3, "B")]
UNCHECKED_COLUMN = "ALTER TABLE seats ADD COLUMN created_at timestamptz NOT NULL DEFAULT now()"
MIGRATIONS = {
    "stable_default": UNCHECKED_COLUMN + " CHECK (created_at > '2000-01-01')",
    "constant_default": "ALTER TABLE seats ADD fee int NOT NULL DEFAULT 0 CHECK (fee >= 0), ALTER price SET DEFAULT 0",
}
MIGRATION_START_SECONDS = 0.5


@pytest.fixture(scope="module")
def running_cluster():
    with Cluster() as cluster:
        yield cluster


def migrate_beside_open_writer(connect, migration):
    with contextlib.closing(connect()) as migrator, contextlib.closing(connect()) as application, \
            concurrent.futures.ThreadPoolExecutor(1) as executor:
        retry_transaction(migrator, SCHEMA)
        execute_all(application, "BEGIN", *SALE)
        alteration = executor.submit(retry_transaction, migrator, migration)
        concurrent.futures.wait([alteration], timeout=MIGRATION_START_SECONDS)
        execute(application, "COMMIT")
        alteration.result()


def migrate_after_commit(connect, migration):
    with contextlib.closing(connect()) as migrator, contextlib.closing(connect()) as application:
        retry_transaction(migrator, SCHEMA)
        execute_all(migrator, "BEGIN", "SELECT now()")
        retry_transaction(application, "; ".join(SALE))
        assert try_execute_all(migrator, migration, "COMMIT") in (None, "40001")


def check_seats(cluster):
    rows = [cluster.retry_transaction("SELECT id, holder FROM seats ORDER BY id", replica=replica) for replica in (1, 2)]
    assert rows == [EXPECTED_ROWS] * 2, f"seats by replica: {rows}, expected {EXPECTED_ROWS}"


@pytest.mark.parametrize("migration", MIGRATIONS)
def test_autocommit_migration_keeps_awaited_commit(running_cluster, migration):
    migrate_beside_open_writer(running_cluster.connect, MIGRATIONS[migration])
    check_seats(running_cluster)


def test_migration_block_keeps_commit_after_its_snapshot(running_cluster):
    migrate_after_commit(running_cluster.connect, MIGRATIONS["stable_default"])
    check_seats(running_cluster)


def test_control_without_check(running_cluster):
    migrate_beside_open_writer(running_cluster.connect, UNCHECKED_COLUMN)
    check_seats(running_cluster)
