"""A lock waiter in the first message of its transaction must not fail on a row that the holder has deleted.

Trigger: at READ COMMITTED, the holder deletes a key and runs DDL. The waiter inserts that key by COPY, or in a routine
  after an advisory lock or setval.
Cause: PostgresTransaction.tryRepeatAfterApply needs canRepeatRun. A COPY has completed a run with CopyIn, and the calls
  of the routines clear isRestartable.
"""

import concurrent.futures
import io

import psycopg2
import pytest

from support.known_issues import known_issue
from support.lock_release import LIST_WAITERS_SQL
from support.sql import execute
from support.waiting import wait_for_result

INSERT = "INSERT INTO seats VALUES (1)"
WAITERS = {"INSERT": INSERT, "COPY": "COPY seats FROM STDIN",
           "advisory lock": f"DO $$BEGIN PERFORM pg_advisory_xact_lock(1); {INSERT}; END$$",
           "setval": f"DO $$BEGIN PERFORM setval('ids', 5); {INSERT}; END$$"}


def run_waiter(connection, sql):
    """Returns the SQLSTATE, or None."""
    try:
        if sql.startswith("COPY"):
            connection.cursor().copy_expert(sql, io.StringIO("1\n"))
        else:
            execute(connection, sql)
    except psycopg2.Error as error:
        return error.pgcode


@known_issue("SQLSTATEs of the waiters: .*'23505'", race="the order of the sessions is not forced")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_unrepeatable_waiter_fails_on_old_rows(cluster):
    errors = {}
    with concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY); CREATE SEQUENCE ids")
        holder, waiter = cluster.connect_with_retry(), cluster.connect_with_retry()
        for connection in (holder, waiter):
            execute(connection, "SET default_transaction_isolation = 'read committed'")
        for index, (name, sql) in enumerate(WAITERS.items()):
            cluster.retry_transaction(f"{INSERT} ON CONFLICT DO NOTHING")
            execute(holder, "BEGIN; DELETE FROM seats")
            execute(holder, f"CREATE TABLE migrated_{index} ()")
            future = executor.submit(run_waiter, waiter, sql)
            wait_for_result(lambda: cluster.retry_transaction(LIST_WAITERS_SQL), "the lock wait")
            execute(holder, "COMMIT")
            errors[name] = future.result(30)
    assert not any(errors.values()), f"SQLSTATEs of the waiters: {errors}"
