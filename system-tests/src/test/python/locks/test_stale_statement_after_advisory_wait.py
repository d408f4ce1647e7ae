"""At READ COMMITTED, a routine's statement after a wait for an advisory lock must see every acknowledged commit.

Promise: each statement at READ COMMITTED is fresh. Code that locks, counts and inserts cannot oversell.
Trigger: a client holds an advisory lock on one connection, and sells the last seat on another. A function in an open
  transaction waits for that lock, counts and inserts. Its replica's applier is paused for 1 s.
Expected: one sale, as on one server.
"""

import concurrent.futures

import pytest

from support.processes import find_applier_pid, pause_process
from support.sql import execute, try_execute
from support.waiting import wait_until


@pytest.mark.cluster(dispatchers=1)
def test_stale_statement_after_advisory_wait(cluster):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        holder, worker, waiter = cluster.connect(replica=1), cluster.connect(replica=1), cluster.connect(replica=2)
        execute(holder, """
            CREATE TABLE sales (buyer text);
            CREATE TABLE requests (buyer text);
            CREATE FUNCTION sell_seat() RETURNS void LANGUAGE plpgsql AS $$BEGIN
              PERFORM pg_advisory_xact_lock(1);
              INSERT INTO sales SELECT 'B' WHERE NOT EXISTS (TABLE sales);
            END$$""")
        applier_pid = find_applier_pid(cluster, 2)
        execute(holder, "SELECT pg_advisory_lock(1)")
        execute(waiter, "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO requests VALUES ('B')")
        future = executor.submit(try_execute, waiter, "SELECT sell_seat(); COMMIT")
        if not wait_until(lambda: execute(worker, "SELECT 1 FROM pg_locks WHERE NOT granted"), 20):
            raise RuntimeError("the function did not wait for the lock")
        with pause_process(applier_pid, 1):
            execute(worker, "INSERT INTO sales VALUES ('A')")
            execute(holder, "SELECT pg_advisory_unlock(1)")
            _, error = future.result(30)
        buyers = execute(worker, "TABLE sales ORDER BY 1")
    assert buyers == [("A",)], f"SQLSTATE of the waiter: {error}; buyers of the only seat: {buyers}"
