"""At READ COMMITTED, a routine that waited for a lock must see the commits that precede the abort of its holder.

Trigger: as in test_stale_statement_after_rollback.py, but the holder's last statement starts before the sale. Then
  the client cancels it or disconnects, it fails in the server, or its backend is terminated.
Expected: one sale, as on one server.
Former cause: no request with a barrier preceded these releases.
"""

import concurrent.futures
import os
import signal
import socket

import pytest

from support.lock_release import NO_EARLY_APPLY_SETTINGS, SCHEMA, start_waiter
from support.nodes import get_metric
from support.processes import find_applier_pid, find_backend_pid, pause_process
from support.sql import execute
from support.waiting import wait_for_result, wait_until

TIMEOUT_SECONDS = 60
# More than StaleWaiterDetector.BARRIER_TIMEOUT_INTERVALS twice, so that one sample has a barrier from after the sale.
SAMPLE_COUNT = 85


def disconnect(connection):
    with socket.socket(fileno=os.dup(connection.fileno())) as duplicate:
        duplicate.shutdown(socket.SHUT_RDWR)


ABORT_ACTIONS = {
    "cancellation": lambda holder, backend_pid: holder.cancel(),
    "disconnection": lambda holder, backend_pid: disconnect(holder),
    "server error": lambda holder, backend_pid: os.kill(backend_pid, signal.SIGINT),
    "termination": lambda holder, backend_pid: os.kill(backend_pid, signal.SIGTERM),
}


def wait_for_samples(cluster):
    def get_sample_count():
        return get_metric(cluster, "replica-2", "postgres_lock_wait_samples_total")

    first_count = get_sample_count()
    wait_until(lambda: get_sample_count() >= first_count + SAMPLE_COUNT, TIMEOUT_SECONDS / 2)


def sell_and_abort(cluster, probe_table, abort_holder):
    """Returns the buyers of the only seat."""
    holder, worker, waiter = cluster.connect(replica=2), cluster.connect(replica=1), cluster.connect(replica=2)
    execute(worker, "DELETE FROM sales")
    applier_pid = find_applier_pid(cluster, 2)
    [(table_path,)] = execute(holder, "BEGIN ISOLATION LEVEL READ COMMITTED; TABLE shows FOR UPDATE;"
                              f"INSERT INTO {probe_table} VALUES (1); SELECT pg_relation_filepath('{probe_table}')")
    backend_pid = find_backend_pid(cluster, 2, table_path, is_agent=False)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        statement = executor.submit(execute, holder, f"SELECT pg_sleep({2 * TIMEOUT_SECONDS})")
        wait_for_result(lambda: execute(worker, "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
                                        " AND starts_with(query, 'SELECT pg_sleep')"), "the holder's statement")
        sale = start_waiter(executor, waiter, worker)
        with pause_process(applier_pid, TIMEOUT_SECONDS):
            execute(worker, "INSERT INTO sales VALUES ('A')")
            wait_for_samples(cluster)
            abort_holder(holder, backend_pid)
            statement.exception(TIMEOUT_SECONDS)
            # Only a stale routine can finish while the applier is paused.
            concurrent.futures.wait([sale], 1)
    return [buyer for buyer, in execute(worker, "TABLE sales ORDER BY 1")]


@pytest.mark.cluster(dispatchers=1, settings=NO_EARLY_APPLY_SETTINGS)
def test_stale_statement_after_holder_abort(cluster):
    tables = [f"holder_probe_{index}" for index in range(len(ABORT_ACTIONS))]
    cluster.retry_transaction(SCHEMA + "".join(f"; CREATE TABLE {table} (value int)" for table in tables))
    cluster.wait_for_replica(1)
    cluster.wait_for_replica(2)
    buyers = {name: sell_and_abort(cluster, table, action)
              for table, (name, action) in zip(tables, ABORT_ACTIONS.items())}
    assert all(names == ["A"] for names in buyers.values()), f"buyers of the only seat: {buyers}"
