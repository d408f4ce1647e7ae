"""Under the lease, each kind of commit at READ COMMITTED keeps its locks' effect, and reaches every replica."""

import concurrent.futures
import contextlib
import threading

import psycopg2
import pytest

from support.replicas import check_replicas, execute_on_server
from support.sql import RETRYABLE_SQLSTATES, execute, execute_all, try_execute_all
from support.waiting import wait_for_result

CLUSTER_ARGUMENTS = dict(settings={"postgres.large_transaction_kb": 64})
BEGIN_SQL = "BEGIN ISOLATION LEVEL READ COMMITTED"
INCREMENT_SQL = "UPDATE counters SET value = value + 1 WHERE id = 1"
READ_SQL = "SELECT value FROM counters WHERE id = 1"
LARGE_INSERT_SQL = "INSERT INTO counters SELECT generate_series(2, 20000), 0"
WRITER_COUNT = 4


def create_counters(cluster):
    cluster.retry_transaction("CREATE TABLE counters (id int PRIMARY KEY, value int); INSERT INTO counters VALUES (1, 0)")


def find_replica_with_lock(cluster, condition):
    def find_replica():
        sql = f"SELECT count(*) FROM pg_locks WHERE {condition}"
        return next((replica_id for replica_id in ("replica-1", "replica-2")
                     if execute_on_server(cluster, replica_id, sql) != [(0,)]), None)

    return wait_for_result(find_replica, f"a lock with {condition}")


@contextlib.contextmanager
def run_writers(cluster, statements):
    """Repeats `statements` in transactions on several connections. Yields the SQLSTATE or None of each."""
    outcomes, stop_event = [], threading.Event()

    def write_until_stopped(index):
        with contextlib.closing(cluster.connect_with_retry(dispatcher=1 + index % 2)) as connection:
            while not stop_event.is_set():
                outcomes.append(try_execute_all(connection, BEGIN_SQL, *statements, "COMMIT"))

    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(write_until_stopped, index) for index in range(WRITER_COUNT)]
        try:
            yield outcomes
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()


def wait_for_commits(outcomes, commit_count=20):
    target_count = outcomes.count(None) + commit_count
    wait_for_result(lambda: outcomes.count(None) >= target_count, f"{commit_count} further commits")


@pytest.mark.cluster(**CLUSTER_ARGUMENTS)
@pytest.mark.parametrize("statements", [
    [LARGE_INSERT_SQL],
    ["TRUNCATE counters", "INSERT INTO counters VALUES (1, 1)"],
    ["TRUNCATE counters", "INSERT INTO counters VALUES (1, 1)", LARGE_INSERT_SQL],
    ["CREATE TEMP TABLE notes AS SELECT 1"],
    ["DECLARE held SCROLL CURSOR WITH HOLD FOR SELECT 1"],
    ["SET TRANSACTION READ ONLY"],
    ["ALTER TABLE counters ADD note text"],
    ["ALTER TABLE counters ADD note text", LARGE_INSERT_SQL],
], ids=["large", "truncate", "large_truncate", "temporary_table", "held_cursor", "read_only", "ddl", "large_ddl"])
def test_waiter_sees_commit_of_holder(shared_cluster, statements):
    create_counters(shared_cluster)
    holder, waiter = shared_cluster.connect_with_retry(dispatcher=1), shared_cluster.connect_with_retry(dispatcher=2)
    execute_all(holder, BEGIN_SQL, INCREMENT_SQL, *statements)
    execute(waiter, BEGIN_SQL)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        waiter_rows = executor.submit(execute, waiter, f"{INCREMENT_SQL} RETURNING value")
        find_replica_with_lock(shared_cluster, "NOT granted")

        execute(holder, "COMMIT")

        assert waiter_rows.result() == [(2,)]
    execute(waiter, "COMMIT")
    holder.close()
    check_replicas(shared_cluster, READ_SQL, [(2,)])


@pytest.mark.cluster(**CLUSTER_ARGUMENTS)
def test_schema_changes_lose_no_increment(shared_cluster):
    create_counters(shared_cluster)
    with run_writers(shared_cluster, [INCREMENT_SQL]) as outcomes:
        for sql in ("CREATE UNIQUE INDEX CONCURRENTLY ON counters (value, id)", "ALTER TABLE counters ADD note text",
                    "CREATE INDEX ON counters (note)", "ALTER TABLE counters ALTER value TYPE bigint"):
            wait_for_commits(outcomes)
            shared_cluster.retry_transaction(sql)
        wait_for_commits(outcomes)

    assert set(outcomes) <= {None, *RETRYABLE_SQLSTATES}
    check_replicas(shared_cluster, READ_SQL, [(outcomes.count(None),)])


@pytest.mark.cluster(**CLUSTER_ARGUMENTS)
def test_schema_rename_aborts_writer_that_it_does_not_lock(shared_cluster):
    shared_cluster.retry_transaction("CREATE SCHEMA old; CREATE TABLE old.counters (id int PRIMARY KEY)")
    writer = shared_cluster.connect_with_retry()
    execute_all(writer, BEGIN_SQL, "INSERT INTO old.counters VALUES (1)")

    shared_cluster.retry_transaction("ALTER SCHEMA old RENAME TO new")

    with pytest.raises(psycopg2.errors.SerializationFailure):
        execute(writer, "COMMIT")
    check_replicas(shared_cluster, "SELECT count(*) FROM new.counters", [(0,)])
    shared_cluster.retry_transaction("DROP SCHEMA new CASCADE")


@pytest.mark.cluster(**CLUSTER_ARGUMENTS)
def test_terminated_backends_lose_no_increment(shared_cluster):
    create_counters(shared_cluster)
    # A backend has an advisory lock from the preparation of its commit.
    is_prepared = "locktype = 'advisory' AND mode = 'ExclusiveLock' AND granted"
    terminate_sql = f"SELECT lazyrep_pg_terminate_backend(pid, 0) FROM pg_locks WHERE {is_prepared}"
    with run_writers(shared_cluster, [INCREMENT_SQL]) as outcomes:
        for _ in range(8):
            wait_for_commits(outcomes)
            wait_for_result(lambda: any(execute_on_server(shared_cluster, replica_id, terminate_sql)
                                        for replica_id in ("replica-1", "replica-2")), "a prepared backend")
        wait_for_commits(outcomes)

    assert set(outcomes) <= {None, *RETRYABLE_SQLSTATES}
    check_replicas(shared_cluster, READ_SQL, [(outcomes.count(None),)])
