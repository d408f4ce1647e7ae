"""A lock waiter in the first message of its transaction must not fail on a row that the holder has deleted.

Trigger: at READ COMMITTED, the holder deletes a key and runs DDL. The waiter inserts that key by COPY, or in a routine
  after an advisory lock or setval.
Former cause: the holder is rolled back and applied, and the waiter read in between.
"""

import concurrent.futures
import contextlib
import io

import psycopg2
import pytest

from support.known_issues import known_issue
from support.lock_release import wait_for_lock_wait
from support.sql import execute, execute_all

INSERT = "INSERT INTO seats VALUES (1)"
REPEATABLE_WAITERS = {"insert": INSERT, "advisory_lock": f"DO $$BEGIN PERFORM pg_advisory_xact_lock(1); {INSERT}; END$$"}
UNREPEATABLE_WAITERS = {"copy": "COPY seats FROM STDIN", "setval": f"DO $$BEGIN PERFORM setval('ids', 5); {INSERT}; END$$"}


def run_waiter(connection, sql):
    """Returns the SQLSTATE, or None."""
    try:
        if sql.startswith("COPY"):
            connection.cursor().copy_expert(sql, io.StringIO("1\n"))
        else:
            execute(connection, sql)
    except psycopg2.Error as error:
        return error.pgcode


def run_waiter_behind_migration(cluster, sql):
    """Returns the waiter's SQLSTATE, or None."""
    cluster.retry_transaction(f"CREATE TABLE seats (id int PRIMARY KEY); CREATE SEQUENCE ids; {INSERT}")
    holder, waiter = (cluster.connect(options=r"-cdefault_transaction_isolation=read\ committed") for _ in range(2))
    execute_all(holder, "BEGIN; DELETE FROM seats", "CREATE TABLE migrated ()")
    with concurrent.futures.ThreadPoolExecutor() as executor, contextlib.closing(holder):
        future = executor.submit(run_waiter, waiter, sql)
        wait_for_lock_wait(cluster, future)
        execute(holder, "COMMIT")
    assert cluster.retry_transaction("TABLE seats") == ([] if future.result() else [(1,)])
    return future.result()


@pytest.mark.cluster(replicas=1, dispatchers=1)
@pytest.mark.parametrize("sql", REPEATABLE_WAITERS.values(), ids=REPEATABLE_WAITERS)
def test_waiter_continues_on_new_rows(shared_cluster, sql):
    assert run_waiter_behind_migration(shared_cluster, sql) is None


@known_issue("SQLSTATE of the waiter: 40001")
@pytest.mark.cluster(replicas=1, dispatchers=1)
@pytest.mark.parametrize("sql", UNREPEATABLE_WAITERS.values(), ids=UNREPEATABLE_WAITERS)
def test_unrepeatable_waiter_continues_on_new_rows(shared_cluster, sql):
    """It is aborted, because its run cannot be sent again. An error from the old rows, 23505, fails the test."""
    sqlstate = run_waiter_behind_migration(shared_cluster, sql)
    assert sqlstate is None, f"SQLSTATE of the waiter: {sqlstate}"
