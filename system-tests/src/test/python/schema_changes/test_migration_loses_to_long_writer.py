"""A migration block at snapshot isolation gets 40001 after it has waited for a long writer of a table that it queries.

Cause: the drain of the home's writers ends after 1.5 s, and the block then takes its snapshot before its table lock.
See journal/migrations-under-the-lease.md.
"""

import concurrent.futures
import contextlib

import pytest

from support.known_issues import known_issue
from support.replicas import execute_on_server
from support.sql import execute, try_execute_all
from support.waiting import wait_for_result


@known_issue("SQLSTATE of the migration: 40001")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_migration_loses_to_long_writer(cluster):
    cluster.retry_transaction("CREATE TABLE shows (id int PRIMARY KEY); CREATE TABLE sales (id int PRIMARY KEY, show_id int)")
    with concurrent.futures.ThreadPoolExecutor(1) as executor, contextlib.closing(cluster.connect()) as migrator, \
            contextlib.closing(cluster.connect()) as writer:
        execute(writer, "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO sales VALUES (1)")
        migration = executor.submit(
            try_execute_all, migrator, "BEGIN", "ALTER TABLE sales ADD FOREIGN KEY (show_id) REFERENCES shows", "COMMIT")
        wait_for_result(lambda: execute_on_server(cluster, "replica-1", "SELECT FROM pg_locks WHERE NOT granted"),
                        "the migration's lock wait")
        execute(writer, "COMMIT")
        assert migration.result() is None, f"SQLSTATE of the migration: {migration.result()}"
