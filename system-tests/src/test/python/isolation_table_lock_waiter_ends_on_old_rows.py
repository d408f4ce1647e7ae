#!/usr/bin/python3
"""At READ COMMITTED, the error of a waiter for a table lock comes from the old rows.

Promise: a statement that has waited for a lock sees the holder's commit.
Trigger: the holder also runs DDL. The waiter has run an earlier statement, and inserts a key that the holder
  has deleted. The applier is paused meanwhile. The control omits the DDL.
Expected: the insertion succeeds.
Actual: it gets 23505.
Cause: the holder is rolled back and applied. The waiter reads in between, and only a first statement is repeated.
"""

import concurrent.futures
import contextlib

from harness import RETRYABLE_SQLSTATES, Cluster, call_with_retry, execute, run_reproducer
from isolation_support import find_applier_pid, pause_process
from lock_release_support import NO_EARLY_APPLY_SETTINGS, start_waiting_statement

MAX_PAUSE_SECONDS = 3


def run_waiter(cluster, is_control):
    applier_pid = find_applier_pid(cluster, 1)
    with contextlib.closing(cluster.connect_with_retry()) as holder, contextlib.closing(cluster.connect_with_retry()) as waiter:
        execute(holder, "INSERT INTO holds VALUES (1) ON CONFLICT DO NOTHING")
        execute(waiter, "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT now()")
        execute(holder, "BEGIN ISOLATION LEVEL READ COMMITTED; LOCK TABLE holds; DELETE FROM holds")
        if not is_control:
            execute(holder, "DROP TABLE IF EXISTS missing")
        with start_waiting_statement(cluster, holder, waiter, "INSERT INTO holds VALUES (1)") as future, \
                pause_process(applier_pid, MAX_PAUSE_SECONDS):
            execute(holder, "COMMIT")
            concurrent.futures.wait([future])
        return future.result()


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1, settings=NO_EARLY_APPLY_SETTINGS) as cluster:
        cluster.retry_transaction("CREATE TABLE holds (seat int PRIMARY KEY)")
        _, sqlstate = call_with_retry(lambda: run_waiter(cluster, is_control))
    return sqlstate in (None, *RETRYABLE_SQLSTATES), f"SQLSTATE of the insertion of the deleted key: {sqlstate}"


run_reproducer(reproduce)
