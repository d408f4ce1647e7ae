"""At READ COMMITTED, a migration that alters a table and writes one of its rows gets 40001 at COMMIT if any row of a table that
it references has been written meanwhile.

Trigger: BEGIN; ALTER TABLE orders ADD COLUMN ...; UPDATE orders ...; COMMIT, while another session updates a non-key column
of any row of `fans`, which `orders` references. Nothing waits for a lock. An INSERT or DELETE instead of the UPDATE, and
CREATE INDEX instead of ADD COLUMN, have the same effect.

Effect: the migration fails with "concurrent update of table public.fans". While `fans` has steady writes, each retry fails
too.

Cause: for a row event of a table with DDL, the constructor of ConflictKeyBuilder (engine-postgres, capture) calls
lockTableUnlessExclusive for every referenced table. That certifies the whole table from `snapshotVersion`, at both isolation
levels, although the transaction holds no lock that stops the table's writers. The same branch locks a written table whose
unique index has an expression or a predicate, after DDL on any table. At snapshot isolation, a migration that commits first
aborts the open writers of those tables instead.
"""

import contextlib

import pytest

from support.cluster import Cluster
from support.known_issues import known_issue
from support.sql import execute, execute_all, find_error

SCHEMA = """
    DROP TABLE IF EXISTS orders, fans;
    CREATE TABLE fans (id int PRIMARY KEY, login_count int);
    CREATE TABLE orders (id int PRIMARY KEY, fan_id int {reference}, amount int);
    INSERT INTO fans VALUES (1, 0), (2, 0);
    INSERT INTO orders VALUES (1, 1, 5)"""
BACKFILL = ("ALTER TABLE orders ADD COLUMN cents int", "UPDATE orders SET cents = amount * 100")
DEDUPLICATION = ("DELETE FROM orders WHERE amount = 5", "CREATE UNIQUE INDEX ON orders (amount)")


@pytest.fixture(scope="module")
def running_cluster():
    with Cluster() as cluster:
        cluster.retry_transaction("ALTER DATABASE lazyrep SET default_transaction_isolation = 'read committed'")
        yield cluster


def find_commit_error(cluster, statements, reference):
    cluster.retry_transaction(SCHEMA.format(reference=reference))
    with contextlib.closing(cluster.connect()) as migrator, contextlib.closing(cluster.connect(dispatcher=2)) as application:
        assert execute(migrator, "SHOW transaction_isolation") == [("read committed",)]
        execute_all(migrator, "BEGIN", *statements)
        execute(application, "UPDATE fans SET login_count = login_count + 1 WHERE id = 2")
        return find_error(migrator, "COMMIT")


@known_issue("error of the migration's COMMIT: 40001")
@pytest.mark.parametrize("statements", [BACKFILL, DEDUPLICATION], ids=["backfill", "deduplication"])
def test_migration_commits_beside_parent_writer(running_cluster, statements):
    error = find_commit_error(running_cluster, statements, reference="REFERENCES fans")
    assert error is None, f"error of the migration's COMMIT: {error}"


@known_issue("error of the application's COMMIT: 40001")
def test_migration_aborts_no_parent_writer(running_cluster):
    running_cluster.retry_transaction(SCHEMA.format(reference="REFERENCES fans"))
    begin = "BEGIN ISOLATION LEVEL REPEATABLE READ"
    with contextlib.closing(running_cluster.connect()) as migrator, contextlib.closing(running_cluster.connect()) as application:
        execute_all(application, begin, "UPDATE fans SET login_count = login_count + 1 WHERE id = 2 RETURNING now()")
        execute_all(migrator, begin, *BACKFILL, "COMMIT")
        error = find_error(application, "COMMIT")
    assert error is None, f"error of the application's COMMIT: {error}"


def test_control_without_foreign_key(running_cluster):
    error = find_commit_error(running_cluster, BACKFILL, reference="")
    assert error is None, f"error of the migration's COMMIT: {error}"
