#!/usr/bin/python3
"""At READ COMMITTED, the waiter for a row gets its old value if the commit of a holder with DDL takes over 5 s.

Promise: S4 and S9.
Trigger: the applier is paused during the holder's COMMIT. The control does not pause it.
Expected: the waiter reads the holder's update, as on one server.
Cause: such a holder is rolled back and applied, and EarlyLockReleases withholds the waiter's result only for 5 s.
"""

import concurrent.futures
import contextlib

from harness import Cluster, call_with_retry, execute, run_reproducer
from isolation_support import find_applier_pid, pause_process, try_execute
from lock_release_support import NO_EARLY_APPLY_SETTINGS, start_waiting_statement

MAX_PAUSE_SECONDS = 10


def migrate_beside_waiter(cluster, is_control):
    applier_pid = find_applier_pid(cluster, 1)
    with contextlib.closing(cluster.connect_with_retry()) as holder, contextlib.closing(cluster.connect_with_retry()) as waiter:
        for connection in (holder, waiter):
            execute(connection, "BEGIN ISOLATION LEVEL READ COMMITTED")
        [(version,)] = execute(holder, "UPDATE migrations SET version = version + 1 RETURNING version")
        execute(holder, f"CREATE TABLE seats_{version} (id int)")
        with start_waiting_statement(cluster, holder, waiter, "SELECT version FROM migrations FOR UPDATE") as future, \
                contextlib.nullcontext() if is_control else pause_process(applier_pid, MAX_PAUSE_SECONDS):
            execute(holder, "COMMIT")
            concurrent.futures.wait([future])
        rows, sqlstate = future.result()
        sqlstate = sqlstate or try_execute(waiter, "UPDATE migrations SET version = version + 1; COMMIT")[1]
        return rows != [(version - 1,)], f"the holder committed version {version}; the waiter read {rows}, SQLSTATE {sqlstate}"


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1, settings=NO_EARLY_APPLY_SETTINGS) as cluster:
        cluster.retry_transaction("CREATE TABLE migrations (id int PRIMARY KEY, version int)")
        cluster.retry_transaction("INSERT INTO migrations VALUES (1, 0)")
        return call_with_retry(lambda: migrate_beside_waiter(cluster, is_control))


run_reproducer(reproduce)
