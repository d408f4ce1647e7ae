"""A migration that alters a table with a reg* column and drops an object must not miss a new reference to that object.

Trigger: after the migration's snapshot, another transaction stores a reference to a dictionary of an extension. The migration
adds a column to that table and drops the extension. The row would then show an id, which differs by replica.
Former cause: the scan for references used the snapshot and left no lock of a query, so the exemption of ALTER TABLE covered it.
"""

import contextlib

import pytest

from support.cluster import Cluster
from support.sql import execute, execute_all, retry_transaction, try_execute_all


@pytest.fixture
def running_cluster():
    with Cluster() as cluster:
        yield cluster


def check_migration(cluster, *statements):
    with contextlib.closing(cluster.connect()) as migrator, contextlib.closing(cluster.connect()) as application:
        retry_transaction(migrator, "CREATE EXTENSION unaccent")
        retry_transaction(migrator, "CREATE TABLE searches (id int PRIMARY KEY, dictionary regdictionary)")
        execute_all(migrator, "BEGIN", "SELECT now()")
        execute(application, "INSERT INTO searches VALUES (1, 'unaccent')")
        sqlstate = try_execute_all(migrator, *statements, "DROP EXTENSION unaccent", "COMMIT")
        assert sqlstate in (None, "40001", "0A000")
    rows = [cluster.retry_transaction("SELECT dictionary::text FROM searches", replica=replica) for replica in (1, 2)]
    assert rows[0] == rows[1], f"dictionaries by replica: {rows}, outcome of the migration: {sqlstate or 'committed'}"


def test_replicas_keep_equal_references(running_cluster):
    check_migration(running_cluster, "ALTER TABLE searches ADD COLUMN note text")


def test_control_without_alteration(running_cluster):
    check_migration(running_cluster)
