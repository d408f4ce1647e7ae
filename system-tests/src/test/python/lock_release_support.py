"""A client sells the last seat under a row lock of another connection, while a routine waits for that lock."""

import concurrent.futures

from harness import CONDITION_TIMEOUT_SECONDS, execute, wait_until
from isolation_support import find_applier_pid, pause_process, try_execute

SCHEMA = """
    CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1);
    CREATE TABLE sales (buyer text);
    CREATE FUNCTION sell_seat() RETURNS void LANGUAGE plpgsql AS $$BEGIN
      PERFORM FROM shows FOR UPDATE;
      INSERT INTO sales SELECT 'B' WHERE NOT EXISTS (TABLE sales);
    END$$"""


def sell_twice(cluster, level, release_sql):
    """Returns the buyers of the only seat. The holder disconnects if `release_sql` is None."""
    holder, worker, waiter = cluster.connect(replica=2), cluster.connect(replica=1), cluster.connect(replica=2)
    execute(worker, "DELETE FROM sales")
    applier_pid = find_applier_pid(cluster, 2)
    execute(holder, f"BEGIN ISOLATION LEVEL {level}; SAVEPOINT start; TABLE shows FOR UPDATE")
    execute(waiter, "BEGIN ISOLATION LEVEL READ COMMITTED")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(try_execute, waiter, "SELECT sell_seat(); COMMIT")
        if not wait_until(lambda: execute(worker, "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"),
                          CONDITION_TIMEOUT_SECONDS):
            holder.close()
            raise RuntimeError("the function did not wait for the row")
        with pause_process(applier_pid, 1):
            execute(worker, "INSERT INTO sales VALUES ('A')")
            if release_sql is None:
                holder.close()
            else:
                try_execute(holder, release_sql)
            future.result(CONDITION_TIMEOUT_SECONDS)
    holder.close()
    return [buyer for buyer, in execute(worker, "TABLE sales ORDER BY 1")]
