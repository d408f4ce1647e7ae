"""READ COMMITTED transactions must not get 40001 without a fault.

Trigger: a buyer inserts an order with RETURNING id, as every ORM does, and updates a counter row. (a) It waits for a
  holder of that row, which then runs TRUNCATE on another table, runs DDL, or becomes READ ONLY. (b) It holds the row, and
  a session with a temporary table or a WITH HOLD cursor updates the row. Django's QuerySet.iterator() declares such a
  cursor in autocommit mode.
Expected: the second writer waits, and both commit, as on one server.
Former cause: (a) such a holder was rolled back and applied, and its waiter got the lock on the old row version.
  (b) A pinned session had no home, and its writeset was certified although a transaction at home held the row lock.
"""

import pytest

from support.lock_release import start_waiting_statement
from support.sql import execute, execute_all, try_execute_all

SCHEMA = """
    CREATE TABLE shows (id int PRIMARY KEY, sold int); INSERT INTO shows VALUES (1, 0);
    CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE staging (id int PRIMARY KEY)"""
INCREMENT = "UPDATE shows SET sold = sold + 1 WHERE id = 1"
BEGIN_ORDER = ["BEGIN", "INSERT INTO orders DEFAULT VALUES RETURNING id"]


def connect(cluster, dispatcher):
    return cluster.connect(dispatcher, options=r"-cdefault_transaction_isolation=read\ committed")


def check_waiter(cluster, holder_sql):
    """The holder runs `holder_sql` while the buyer waits."""
    cluster.retry_transaction(SCHEMA)
    buyer, holder = connect(cluster, 1), connect(cluster, 2)
    execute_all(holder, "BEGIN", INCREMENT)
    execute_all(buyer, *BEGIN_ORDER)
    with start_waiting_statement(cluster, holder, buyer, INCREMENT) as increment:
        execute_all(holder, holder_sql, "COMMIT")
    sqlstate = increment.result()[1] or try_execute_all(buyer, "COMMIT")
    assert sqlstate is None, f"SQLSTATE of the waiter: {sqlstate}"
    assert execute(buyer, "SELECT sold FROM shows") == [(2,)]


def test_waiter_behind_truncation(shared_cluster):
    check_waiter(shared_cluster, "TRUNCATE staging")


@pytest.mark.parametrize("holder_sql", ["SET TRANSACTION READ ONLY", "ALTER TABLE staging ADD note text"])
def test_waiter_behind_later_rollback_and_apply(shared_cluster, holder_sql):
    check_waiter(shared_cluster, holder_sql)


@pytest.mark.parametrize("pinning_sql", [
    "CREATE TEMPORARY TABLE scratch (id int)", "DECLARE report CURSOR WITH HOLD FOR SELECT id FROM orders"])
def test_pinned_session_waits(shared_cluster, pinning_sql):
    shared_cluster.retry_transaction(SCHEMA)
    buyer, job = connect(shared_cluster, 1), connect(shared_cluster, 2)
    execute(job, pinning_sql)
    execute_all(buyer, *BEGIN_ORDER, INCREMENT)
    with start_waiting_statement(shared_cluster, buyer, job, INCREMENT) as increment:
        execute(buyer, "COMMIT")
    assert increment.result() == (1, None)
    assert execute(job, "SELECT sold FROM shows") == [(2,)]
    job.close()
