"""A lock wait without a cycle ends with 40P01.

Trigger: (a) A holds an advisory lock for 10 s. B has updated a row and waits for that advisory lock, and C waits for
  B's row. (b) A holds a table lock and runs statements for 10 s. B requests the same lock after its first query. A
  waits for nothing in either case.
Expected: B waits and commits, as on one server.
Former cause: the polling loop of agent-calls.sql raises it after 3 s if the waiter blocks anyone, and LockLimits ends a
  fence wait after dispatcher.deadlock_timeout_ms. Neither searches a wait-for graph with row locks.
"""

import concurrent.futures
import time

import psycopg2

from support.sql import execute


def run_statements(connection, statements):
    """Returns 'ok', or the SQLSTATE of the first error with the elapsed time."""
    start_time = time.monotonic()
    try:
        for sql in statements:
            execute(connection, sql)
        return "ok"
    except psycopg2.Error as error:
        execute(connection, "ROLLBACK")
        return f"{error.pgcode} after {time.monotonic() - start_time:.1f} s"


def run_case(cluster, hold_seconds, lock_sql, waiter_transactions):
    holder = cluster.connect()
    execute(holder, "BEGIN")
    execute(holder, lock_sql)
    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        futures = []
        for statements in waiter_transactions:
            futures.append(executor.submit(run_statements, cluster.connect(), statements))
            time.sleep(0.4)
        deadline = time.monotonic() + hold_seconds
        while time.monotonic() < deadline:
            execute(holder, "SELECT pg_sleep(0.2)")
        execute(holder, "COMMIT")
        return [future.result(30) for future in futures]


def test_deadlock_error_without_cycle(cluster):
    hold_seconds = 10
    cluster.execute("""CREATE TABLE shows (id int PRIMARY KEY, sold int); INSERT INTO shows VALUES (1, 0);
        CREATE TABLE invoices (id int PRIMARY KEY)""")
    begin, update = "BEGIN ISOLATION LEVEL READ COMMITTED", "UPDATE shows SET sold = sold + 1 WHERE id = 1"
    advisory_lock, table_lock = "SELECT pg_advisory_xact_lock(1)", "LOCK TABLE invoices IN EXCLUSIVE MODE"
    outcomes = {
        "advisory lock": run_case(cluster, hold_seconds, advisory_lock,
                                  [[begin, update, advisory_lock, "COMMIT"], [begin, update, "COMMIT"]]),
        "table lock": run_case(cluster, hold_seconds, table_lock,
                               [["BEGIN", "SELECT sold FROM shows", table_lock, "COMMIT"]])}
    assert "40P01" not in str(outcomes), f"outcomes of the waiters: {outcomes}"
