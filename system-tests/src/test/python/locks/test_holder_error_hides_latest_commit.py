"""At READ COMMITTED, a routine that waited for a lock misses a commit from just before the error of its holder.

Promise: each statement at READ COMMITTED is fresh.
Trigger: the applier is paused, and the holder's running statement fails in the server directly after the sale.
Expected: one sale, as on one server.
Cause: the last sample of StaleWaiterDetector has a barrier from before the sale.
"""

import concurrent.futures
import os
import signal

import pytest

from support.known_issues import known_issue
from support.lock_release import NO_EARLY_APPLY_SETTINGS, SCHEMA, start_waiting_statement
from support.processes import find_applier_pid, find_backend_pid, pause_process
from support.sql import call_with_retry, execute, retry_transaction
from support.waiting import CONDITION_TIMEOUT_SECONDS, wait_for_result

MAX_PAUSE_SECONDS = 5
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
LIST_SLEEPERS_SQL = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND starts_with(query, 'SELECT pg_sleep')"


@known_issue(r"buyers of the only seat: \['A', 'B'\]", race="the order of the sessions is not forced")
@pytest.mark.cluster(replicas=1, dispatchers=1, settings=NO_EARLY_APPLY_SETTINGS)
def test_holder_error_hides_latest_commit(cluster):
    cluster.retry_transaction(f"{SCHEMA}; CREATE TABLE holder_probe (value int)")
    applier_pid = call_with_retry(lambda: find_applier_pid(cluster, 1))
    holder, worker, waiter = (cluster.connect_with_retry() for _ in range(3))
    [(table_path,)] = retry_transaction(holder, f"""
        {BEGIN}; TABLE shows FOR UPDATE; INSERT INTO holder_probe VALUES (1); SELECT pg_relation_filepath('holder_probe')""")
    backend_pid = find_backend_pid(cluster, 1, table_path, is_agent=False)
    statement = concurrent.futures.ThreadPoolExecutor().submit(
        execute, holder, f"SELECT pg_sleep({CONDITION_TIMEOUT_SECONDS})")
    wait_for_result(lambda: retry_transaction(worker, LIST_SLEEPERS_SQL), "the holder's statement")
    execute(waiter, BEGIN)
    with start_waiting_statement(cluster, holder, waiter, "SELECT sell_seat(); COMMIT") as sale, \
            pause_process(applier_pid, MAX_PAUSE_SECONDS):
        retry_transaction(worker, "INSERT INTO sales VALUES ('A')")
        os.kill(backend_pid, signal.SIGINT)
        statement.exception()
        # Only a stale routine can finish while the applier is paused.
        concurrent.futures.wait([sale], 1)
    buyers = [buyer for buyer, in retry_transaction(worker, "TABLE sales ORDER BY 1")]
    assert buyers == ["A"], f"buyers of the only seat: {buyers}"
