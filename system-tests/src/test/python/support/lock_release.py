"""Starts statements that wait for a lock, such as a routine that locks a show and sells its last seat."""

import concurrent.futures
import contextlib

from support.sql import try_execute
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


def wait_for_lock_wait(cluster, future):
    """Returns once a session waits for a lock, or `future` is done."""
    wait_for_result(lambda: future.done() or cluster.retry_transaction(LIST_WAITERS_SQL), "the lock wait")


@contextlib.contextmanager
def start_waiting_statement(cluster, holder, waiter, sql):
    """Yields the future of `try_execute(waiter, sql)` once it waits or has ended. On exit, closes `holder` and awaits it."""
    with concurrent.futures.ThreadPoolExecutor() as executor, contextlib.closing(holder):
        future = executor.submit(try_execute, waiter, sql)
        wait_for_lock_wait(cluster, future)
        yield future
