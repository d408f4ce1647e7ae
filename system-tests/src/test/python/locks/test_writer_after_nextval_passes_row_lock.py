"""An UPDATE must wait for a row lock, and the holder at READ COMMITTED must commit.

Trigger: a transaction runs a query that most read-only transactions also start with, then `SELECT nextval(...)`, as
  Hibernate does, and then updates a row that is locked at home. The home runs six other statements. The second case has
  `SELECT now()`.
Expected: the volatile result prevents a move before the write, so later transactions of that kind start at home.
"""

import concurrent.futures
import contextlib

import pytest

from support.sql import execute, retry_transaction, try_execute
from support.waiting import wait_for_result

SCHEMA = """
    CREATE TABLE fans (id int PRIMARY KEY, name text); INSERT INTO fans VALUES (1, 'A');
    CREATE TABLE seats (id int PRIMARY KEY, holder int); INSERT INTO seats SELECT generate_series(1, 99);
    CREATE TABLE orders (id int PRIMARY KEY); CREATE SEQUENCE order_ids"""
CASES = [("SELECT name FROM fans WHERE id = 1", "SELECT nextval('order_ids')"),
         ("SELECT id, name FROM fans WHERE id = 1", "SELECT now()")]
BEGIN_READ_COMMITTED = "BEGIN ISOLATION LEVEL READ COMMITTED"
ROUND_COUNT = 20


def run_round(executor, holder, buyer, observer, seat, read_sql, volatile_sql):
    """Returns whether the UPDATE waited, and the SQLSTATE of the holder, or of a buyer that has failed to move home."""
    for _ in range(20):
        for sql in ("BEGIN", read_sql, "COMMIT"):
            execute(buyer, sql)
    execute(holder, BEGIN_READ_COMMITTED)
    execute(holder, f"SELECT holder FROM seats WHERE id = {seat} FOR UPDATE")
    execute(buyer, "BEGIN")
    execute(buyer, read_sql)
    if volatile_sql:
        execute(buyer, volatile_sql)
    if sqlstate := try_execute(buyer, f"INSERT INTO orders VALUES ({seat})")[1]:
        for connection in (buyer, holder):
            execute(connection, "ROLLBACK")
        return False, sqlstate
    update = executor.submit(lambda: [try_execute(buyer, sql) for sql in (
        f"UPDATE seats SET holder = 2 WHERE id = {seat} AND holder IS NULL", "COMMIT")])
    wait_for_result(lambda: update.done() or retry_transaction(
        observer, "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ~ '^UPDATE'"), "the lock wait")
    has_waited = not update.done()
    errors = [try_execute(holder, sql)[1] for sql in (f"UPDATE seats SET holder = 1 WHERE id = {seat}", "COMMIT")]
    update.result(30)
    return has_waited, errors[0] or errors[1]


@pytest.mark.cluster(dispatchers=1)
def test_writer_after_nextval_passes_row_lock(cluster):
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        cluster.retry_transaction(SCHEMA)
        cluster.wait_for_replica(1)
        cluster.wait_for_replica(2)
        holder, buyer, observer, blocker, *waiters = (cluster.connect_with_retry() for _ in range(10))
        with contextlib.closing(blocker):
            lock_sql = f"{BEGIN_READ_COMMITTED}; SELECT FROM seats WHERE id = 99 FOR UPDATE"
            execute(blocker, lock_sql)
            for connection in waiters:
                executor.submit(try_execute, connection, f"{lock_sql}; COMMIT")
            failure_counts = {}
            for index, (read_sql, volatile_sql) in enumerate(CASES):
                results = [run_round(executor, holder, buyer, observer, 1 + index * 40 + number, read_sql,
                                     volatile_sql) for number in range(1 + ROUND_COUNT)]
                print(volatile_sql, results)
                # A statement has no profile at its first use.
                failure_counts[volatile_sql] = sum(result != (True, None) for result in results[1:])
    # The first transaction of a kind cannot move home, and neither can one that starts while the home is slow.
    assert max(failure_counts.values()) < ROUND_COUNT / 2, (
        f"UPDATEs that passed the row lock or aborted its holder, of {ROUND_COUNT}: {failure_counts}")
