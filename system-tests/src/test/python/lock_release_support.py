"""A client sells the last seat under a lock of another connection, while a routine waits for that lock."""

import concurrent.futures

from harness import execute, wait_until
from isolation_support import find_applier_pid, pause_process, try_execute

SCHEMA = """
    CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1);
    CREATE TABLE sales (buyer text);
    CREATE FUNCTION sell_seat() RETURNS void LANGUAGE plpgsql AS $$BEGIN
      PERFORM FROM shows FOR UPDATE;
      INSERT INTO sales SELECT 'B' WHERE NOT EXISTS (TABLE sales);
    END$$"""


def sell_twice(cluster, level, release_sql, lock_sql="SAVEPOINT start; TABLE shows FOR UPDATE"):
    """Returns the buyers of the only seat. The holder disconnects if `release_sql` is None."""
    holder, worker, waiter = cluster.connect(replica=2), cluster.connect(replica=1), cluster.connect(replica=2)
    execute(worker, "DELETE FROM sales")
    applier_pid = find_applier_pid(cluster, 2)
    execute(holder, f"BEGIN ISOLATION LEVEL {level}; {lock_sql}")
    execute(waiter, "BEGIN ISOLATION LEVEL READ COMMITTED")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(try_execute, waiter, "SELECT sell_seat(); COMMIT")
        if not wait_until(lambda: execute(worker, "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), 20):
            raise RuntimeError("the function did not wait for the lock")
        with pause_process(applier_pid, 1):
            execute(worker, "INSERT INTO sales VALUES ('A')")
            if release_sql is None:
                holder.close()
            else:
                try_execute(holder, release_sql)
            future.result(30)
    holder.close()
    return [buyer for buyer, in execute(worker, "TABLE sales ORDER BY 1")]
