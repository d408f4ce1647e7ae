#!/usr/bin/python3
"""A lock waiter in the first message of its transaction must not fail on a row that the holder has deleted.

Trigger: at READ COMMITTED, the holder deletes a key and runs DDL. The waiter inserts that key by COPY, or in a routine
  after an advisory lock or setval. The control's holder runs no DDL.
Cause: PostgresTransaction.tryRepeatAfterApply needs canRepeatRun. A COPY has completed a run with CopyIn, and the
  calls of the routines clear isRestartable.
"""

import concurrent.futures
import io

import psycopg2

from harness import Cluster, execute, run_reproducer, wait_for_result
from lock_release_support import LIST_WAITERS_SQL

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


def reproduce(launcher, port, is_control):
    errors = {}
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY); CREATE SEQUENCE ids")
        holder, waiter = cluster.connect_with_retry(), cluster.connect_with_retry()
        for connection in (holder, waiter):
            execute(connection, "SET default_transaction_isolation = 'read committed'")
        for index, (name, sql) in enumerate(WAITERS.items()):
            cluster.retry_transaction(f"{INSERT} ON CONFLICT DO NOTHING")
            execute(holder, "BEGIN; DELETE FROM seats")
            if not is_control:
                execute(holder, f"CREATE TABLE migrated_{index} ()")
            future = executor.submit(run_waiter, waiter, sql)
            wait_for_result(lambda: cluster.retry_transaction(LIST_WAITERS_SQL), "the lock wait")
            execute(holder, "COMMIT")
            errors[name] = future.result(30)
    return not any(errors.values()), f"SQLSTATEs of the waiters: {errors}"


run_reproducer(reproduce)
