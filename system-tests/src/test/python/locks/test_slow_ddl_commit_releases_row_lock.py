"""At READ COMMITTED, the waiter for a row must not get its old value if the commit of a holder with DDL takes over 5 s.

Trigger: the applier is paused during the holder's COMMIT.
Expected: the waiter reads the holder's update, as on one server.
Former cause: such a holder is rolled back and applied, and the engine withheld the waiter's result only for 5 s.
"""

import concurrent.futures
import contextlib

import pytest

from support.lock_release import NO_EARLY_APPLY_SETTINGS, start_waiting_statement
from support.processes import find_applier_pid, pause_process
from support.sql import call_with_retry, execute, try_execute

MAX_PAUSE_SECONDS = 10


def migrate_beside_waiter(cluster):
    applier_pid = find_applier_pid(cluster, 1)
    with contextlib.closing(cluster.connect_with_retry()) as holder, contextlib.closing(cluster.connect_with_retry()) as waiter:
        for connection in (holder, waiter):
            execute(connection, "BEGIN ISOLATION LEVEL READ COMMITTED")
        [(version,)] = execute(holder, "UPDATE migrations SET version = version + 1 RETURNING version")
        execute(holder, f"CREATE TABLE seats_{version} (id int)")
        with start_waiting_statement(cluster, holder, waiter, "SELECT version FROM migrations FOR UPDATE") as future, \
                pause_process(applier_pid, MAX_PAUSE_SECONDS):
            execute(holder, "COMMIT")
            concurrent.futures.wait([future])
        rows, sqlstate = future.result()
        sqlstate = sqlstate or try_execute(waiter, "UPDATE migrations SET version = version + 1; COMMIT")[1]
        assert (rows, sqlstate) == ([(version,)], None), f"the holder committed version {version}"


@pytest.mark.cluster(replicas=1, dispatchers=1, settings=NO_EARLY_APPLY_SETTINGS)
def test_slow_ddl_commit_releases_row_lock(cluster):
    cluster.retry_transaction("CREATE TABLE migrations (id int PRIMARY KEY, version int)")
    cluster.retry_transaction("INSERT INTO migrations VALUES (1, 0)")
    call_with_retry(lambda: migrate_beside_waiter(cluster))
