"""A client sells the last seat under a lock of another connection, while a routine waits for that lock."""

import concurrent.futures
import contextlib

from support.processes import find_applier_pid, pause_process
from support.sql import execute, try_execute
from support.waiting import wait_for_result

SCHEMA = """
    CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1);
    CREATE TABLE sales (buyer text);
    CREATE FUNCTION sell_seat() RETURNS void LANGUAGE plpgsql AS $$BEGIN
      PERFORM FROM shows FOR UPDATE;
      INSERT INTO sales SELECT 'B' WHERE NOT EXISTS (TABLE sales);
    END$$"""
# No DDL bypasses the applier's backend.
NO_EARLY_APPLY_SETTINGS = {"postgres.large_ddl_kb": 1_000_000}
LIST_WAITERS_SQL = "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"


@contextlib.contextmanager
def start_waiting_statement(cluster, holder, waiter, sql):
    """Yields the future of `try_execute(waiter, sql)` once it waits or has ended. On exit, closes `holder` and awaits it."""
    with concurrent.futures.ThreadPoolExecutor() as executor, contextlib.closing(holder):
        future = executor.submit(try_execute, waiter, sql)
        wait_for_result(lambda: future.done() or cluster.retry_transaction(LIST_WAITERS_SQL), "the lock wait")
        yield future


def start_waiter(executor, waiter, observer):
    """Returns the future of a sale on the connection `waiter`, once `observer` sees it wait for the lock."""
    execute(waiter, "BEGIN ISOLATION LEVEL READ COMMITTED")
    future = executor.submit(try_execute, waiter, "SELECT sell_seat(); COMMIT")
    wait_for_result(lambda: execute(observer, LIST_WAITERS_SQL), "the lock wait")
    return future


def sell_twice(cluster, level, release_sql, lock_sql="SAVEPOINT start; TABLE shows FOR UPDATE"):
    """Returns the buyers of the only seat. The holder disconnects if `release_sql` is None."""
    holder, worker, waiter = cluster.connect(replica=2), cluster.connect(replica=1), cluster.connect(replica=2)
    execute(worker, "DELETE FROM sales")
    applier_pid = find_applier_pid(cluster, 2)
    execute(holder, f"BEGIN ISOLATION LEVEL {level}; {lock_sql}")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = start_waiter(executor, waiter, worker)
        with pause_process(applier_pid, 1):
            execute(worker, "INSERT INTO sales VALUES ('A')")
            if release_sql is None:
                holder.close()
            else:
                try_execute(holder, release_sql)
            future.result(30)
    holder.close()
    return [buyer for buyer, in execute(worker, "TABLE sales ORDER BY 1")]
