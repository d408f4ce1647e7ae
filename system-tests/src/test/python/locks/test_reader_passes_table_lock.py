"""A transaction reads a table that another has locked, and commits a write that depends on the read.

Promise: code that locks a table, counts and inserts cannot oversell.
Trigger: at READ COMMITTED, a client locks the table of holds, finds a seat unsold, and holds it. Meanwhile another
  sells the seat unless it is held: seat 1 with lazyrep.replica on another replica, and seat 2 in an ordinary session
  whose transaction starts with the read.
Expected: the read waits, and the seat is not sold.
Former cause: the lock exists only on the holder's replica, and a read with known tables adds nothing to the writeset.
"""

import contextlib

import pytest

from support.lock_release import start_waiting_statement
from support.sql import call_with_retry, execute, try_execute

BEGIN_SQL = "BEGIN ISOLATION LEVEL READ COMMITTED"
# Certification covers the reads of a transaction with a statement that has no cached analysis yet.
WARM_UP_COUNT = 5


def sell_beside_holder(cluster, seat, holder_replica, seller_replica):
    read_sql = f"SELECT seat FROM holds WHERE seat = {seat}"
    sale_sql = f"INSERT INTO sales VALUES ({seat})"
    with contextlib.closing(cluster.connect_with_retry(replica=holder_replica)) as holder, \
            contextlib.closing(cluster.connect_with_retry(replica=seller_replica)) as seller:
        for sql in [BEGIN_SQL, read_sql, sale_sql, "ROLLBACK"] * WARM_UP_COUNT:
            execute(seller, sql)
        execute(holder, f"{BEGIN_SQL}; LOCK TABLE holds")
        execute(holder, f"INSERT INTO holds SELECT {seat} WHERE NOT EXISTS (SELECT FROM sales WHERE seat = {seat})")
        execute(seller, BEGIN_SQL)
        with start_waiting_statement(cluster, holder, seller, read_sql) as future:
            try_execute(holder, "COMMIT")
        if future.result() == ([], None):
            try_execute(seller, sale_sql)
        try_execute(seller, "COMMIT")


@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_reader_passes_table_lock(cluster):
    cluster.retry_transaction("CREATE TABLE holds (seat int PRIMARY KEY); CREATE TABLE sales (seat int PRIMARY KEY)")
    call_with_retry(lambda: sell_beside_holder(cluster, 1, 1, 2))
    call_with_retry(lambda: sell_beside_holder(cluster, 2, None, None))
    seats = [seat for seat, in cluster.retry_transaction("TABLE holds INTERSECT TABLE sales ORDER BY 1")]
    assert not seats, f"seats that are both held and sold: {seats}"
