"""At the default level, a migration block whose DDL is not its first statement gets 40001 behind a writer of 0.3 s.

Trigger: the block first updates the migration tool's lock row, as Knex does. It then adds a foreign key to `fans`, or adds a
column to `fans` in a database that has any routine with dynamic SQL. Another transaction has written `fans`, and commits 0.3
s later.

Effect: the migration waits for the writer, and gets 40001 at COMMIT. Under steady writes, its retries fail too.

Cause: LeasedTransaction.awaitWriterDrains (replica) starts a WriterDrain only if `transaction == null`, so an attempt that is
open at home never awaits the writers, and keeps a snapshot that precedes their commits. ConflictKeyBuilder.addTableLocks then
certifies the table from that snapshot, because it counts as queried.
"""

import concurrent.futures
import contextlib
import time

import pytest

from support.cluster import Cluster
from support.known_issues import known_issue
from support.sql import execute, execute_all, execute_until_error, format_error

SCHEMA = """
    DROP TABLE IF EXISTS vouchers, fans, migration_lock;
    DROP FUNCTION IF EXISTS create_queue;
    CREATE TABLE fans (id int PRIMARY KEY);
    CREATE TABLE migration_lock (id int PRIMARY KEY, is_locked int);
    INSERT INTO migration_lock VALUES (1, 0)"""
UNRELATED_ROUTINE = """CREATE FUNCTION create_queue(name text) RETURNS void LANGUAGE plpgsql AS
    $$ BEGIN EXECUTE format('CREATE TABLE %I (id int)', name); END $$"""
LOCK_ROW_UPDATE = "UPDATE migration_lock SET is_locked = 1"
FOREIGN_KEY = ("CREATE TABLE vouchers (id int PRIMARY KEY, fan_id int)",
               "ALTER TABLE vouchers ADD FOREIGN KEY (fan_id) REFERENCES fans")
NEW_COLUMN = ("ALTER TABLE fans ADD COLUMN nickname text",)
WRITER_SECONDS = 0.3


@pytest.fixture(scope="module")
def running_cluster():
    with Cluster(replicas=1, dispatchers=1) as cluster:
        yield cluster


def find_migration_error(cluster, statements, has_routine):
    cluster.retry_transaction(SCHEMA)
    if has_routine:
        cluster.retry_transaction(UNRELATED_ROUTINE)
    with concurrent.futures.ThreadPoolExecutor(1) as executor, contextlib.closing(cluster.connect()) as migrator, \
            contextlib.closing(cluster.connect()) as writer:
        execute_all(writer, "BEGIN", "INSERT INTO fans VALUES (1)")
        migration = executor.submit(execute_until_error, migrator, "BEGIN", *statements, "COMMIT")
        time.sleep(WRITER_SECONDS)
        execute(writer, "COMMIT")
        error = migration.result()
        return error and format_error(error)


@known_issue("error of the migration: 40001", race="the writer can commit before the migration has its snapshot")
def test_foreign_key_after_lock_row(running_cluster):
    error = find_migration_error(running_cluster, (LOCK_ROW_UPDATE, *FOREIGN_KEY), has_routine=False)
    assert error is None, f"error of the migration: {error}"


@known_issue("error of the migration: 40001", race="the writer can commit before the migration has its snapshot")
def test_new_column_after_lock_row(running_cluster):
    error = find_migration_error(running_cluster, (LOCK_ROW_UPDATE, *NEW_COLUMN), has_routine=True)
    assert error is None, f"error of the migration: {error}"


def test_control_new_column_before_lock_row(running_cluster):
    error = find_migration_error(running_cluster, (*NEW_COLUMN, LOCK_ROW_UPDATE), has_routine=True)
    assert error is None, f"error of the migration: {error}"
