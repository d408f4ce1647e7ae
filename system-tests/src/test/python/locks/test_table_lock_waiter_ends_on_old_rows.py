"""At READ COMMITTED, the error of a waiter for a table lock must not come from the old rows.

Promise: a statement that has waited for a lock sees the holder's commit.
Trigger: the holder also runs DDL. The waiter has run an earlier statement, and inserts a key that the holder has
  deleted. The applier is paused meanwhile.
Expected: the insertion succeeds.
Former cause: the holder is rolled back and applied. The waiter read in between, and got 23505.
"""

import concurrent.futures
import contextlib

import pytest

from support.lock_release import NO_EARLY_APPLY_SETTINGS, start_waiting_statement
from support.processes import find_applier_pid, pause_process
from support.sql import call_with_retry, execute

MAX_PAUSE_SECONDS = 3


def run_waiter(cluster):
    applier_pid = find_applier_pid(cluster, 1)
    with contextlib.closing(cluster.connect_with_retry()) as holder, contextlib.closing(cluster.connect_with_retry()) as waiter:
        execute(holder, "INSERT INTO holds VALUES (1) ON CONFLICT DO NOTHING")
        execute(waiter, "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT now()")
        execute(holder, "BEGIN ISOLATION LEVEL READ COMMITTED; LOCK TABLE holds; DELETE FROM holds")
        execute(holder, "DROP TABLE IF EXISTS missing")
        with start_waiting_statement(cluster, holder, waiter, "INSERT INTO holds VALUES (1)") as future, \
                pause_process(applier_pid, MAX_PAUSE_SECONDS):
            execute(holder, "COMMIT")
            concurrent.futures.wait([future])
        return future.result()


@pytest.mark.cluster(replicas=1, dispatchers=1, settings=NO_EARLY_APPLY_SETTINGS)
def test_table_lock_waiter_ends_on_old_rows(cluster):
    cluster.retry_transaction("CREATE TABLE holds (seat int PRIMARY KEY)")
    _, sqlstate = call_with_retry(lambda: run_waiter(cluster))
    assert sqlstate is None, f"SQLSTATE of the insertion of the deleted key: {sqlstate}"
