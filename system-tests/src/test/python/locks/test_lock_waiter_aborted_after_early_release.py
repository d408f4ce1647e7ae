"""A waiter at READ COMMITTED must not get 40001 behind a holder that has not changed what it locked.

Promise: READ COMMITTED waits for a lock, and then continues.
Trigger: the holder of a table lock creates another table, and its waiter has read now(). Or the holder of a row lock
  becomes READ ONLY, and a routine waits in a later statement.
Expected: both waiters commit, as on one server.
Former cause: such a holder is rolled back and applied, and its waiters were aborted.
"""

import concurrent.futures

import pytest

from support.sql import execute, retry_transaction, try_execute
from support.waiting import wait_for_result

SCHEMA = """
    CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1);
    CREATE TABLE sales (id int PRIMARY KEY);
    CREATE FUNCTION sell_seat() RETURNS void LANGUAGE plpgsql AS $$BEGIN
      PERFORM FROM shows FOR UPDATE;
      INSERT INTO sales SELECT 2 WHERE NOT EXISTS (TABLE sales);
    END$$"""


def run_waiter(cluster, holder_statements, waiter_sql):
    """Returns the SQLSTATE of a transaction whose `waiter_sql` waits for `holder_statements`, or None."""
    holder, waiter, observer = (cluster.connect_with_retry() for _ in range(3))
    [(waiter_pid,)] = execute(waiter, "SELECT pg_backend_pid()")
    for connection in (holder, waiter):
        execute(connection, "BEGIN ISOLATION LEVEL READ COMMITTED")
    execute(waiter, "SELECT now()")
    for sql in holder_statements:
        execute(holder, sql)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(try_execute, waiter, waiter_sql)
        try:
            wait_for_result(lambda: retry_transaction(observer, f"SELECT pg_blocking_pids({waiter_pid})")[0][0], "a lock wait")
        finally:
            execute(holder, "COMMIT")
    _, commit_error = try_execute(waiter, "COMMIT")
    return future.result()[1] or commit_error


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_lock_waiter_aborted_after_early_release(cluster):
    cases = [
        (["TABLE shows FOR UPDATE", "INSERT INTO sales VALUES (1)"], "SET TRANSACTION READ ONLY", "SELECT sell_seat()"),
        (["LOCK TABLE shows"], "CREATE TABLE other (id int PRIMARY KEY)", "TABLE shows"),
    ]
    # With a second replica, a slow apply could change the home, which aborts the holder.
    cluster.retry_transaction(SCHEMA)
    errors = [run_waiter(cluster, [*statements, trigger_sql], waiter_sql)
              for statements, trigger_sql, waiter_sql in cases]
    if cluster.retry_transaction("TABLE sales") != [(1,)]:
        raise RuntimeError("sales does not have exactly the holder's row")
    assert errors == [None, None], f"SQLSTATEs behind the row lock and the table lock: {errors}"
