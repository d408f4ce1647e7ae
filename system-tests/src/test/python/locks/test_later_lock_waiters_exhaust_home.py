"""Transactions that wait for one row after their first statement must not use all connections of the home replica.

Trigger: with postgres.max_connections = 20, 24 transactions insert a row and then wait for an idle lock holder.
Expected: a transaction on another row commits. Only waiters for the locked row get 57P03.
Former cause: LockWaiterQueue took the backend only from a waiter that has returned no result.
"""

import concurrent.futures

import pytest

from support.sql import execute, find_error
from support.waiting import wait_for_result


def place_order(connection, show_id):
    """Returns the SQLSTATE of the first error, or "success"."""
    error = None
    for sql in ("BEGIN ISOLATION LEVEL READ COMMITTED", f"INSERT INTO orders VALUES ({show_id})",
                f"SELECT * FROM shows WHERE id = {show_id} FOR UPDATE", "COMMIT"):
        error = error or find_error(connection, sql)
    connection.close()
    return error[:5] if error else "success"


@pytest.mark.cluster(replicas=1, dispatchers=1, settings={"postgres.max_connections": 20})
def test_later_lock_waiters_exhaust_home(cluster):
    cluster.execute("CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1), (2);"
                    "CREATE TABLE orders (show_id int)")
    holder = cluster.connect()
    execute(holder, "BEGIN")
    execute(holder, "SELECT * FROM shows WHERE id = 1 FOR UPDATE")
    waiters = [cluster.connect() for _ in range(24)]
    with concurrent.futures.ThreadPoolExecutor(len(waiters)) as executor:
        futures = [executor.submit(place_order, waiter, 1) for waiter in waiters]
        try:
            wait_for_result(lambda: any(future.done() for future in futures), "a waiter that gets no connection")
            outcome = place_order(cluster.connect(), 2)
        finally:
            holder.close()
    assert outcome == "success", f"the transaction on the other row: {outcome}"
    outcomes = [future.result() for future in futures]
    assert set(outcomes) == {"success", "57P03"}
    assert cluster.retry_transaction("SELECT count(*) FROM orders WHERE show_id = 1") == [(outcomes.count("success"),)]
