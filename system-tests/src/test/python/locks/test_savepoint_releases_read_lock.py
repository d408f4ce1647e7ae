"""After ROLLBACK TO, a transaction must keep the table lock of its earlier read.

Trigger: at READ COMMITTED, a seller reads the holds, and rolls its first write back to a savepoint. A holder then locks
  the holds, finds no sale, and commits after the seller. Another holder has committed within the last minute.
Expected: the holder waits, and finds the sale.
Former cause: the read ran as a transaction of its own, and its lock was taken again inside the savepoint.
"""

import concurrent.futures

from support.cluster import Cluster
from support.lock_release import LIST_WAITERS_SQL
from support.read_locks import BEGIN_READ_COMMITTED, HOLD_SQL, OVERSOLD_SQL, READ_SQL, SALE_SQL, SCHEMA, cache_analyses
from support.sql import execute_all, try_execute_all
from support.waiting import wait_for_result


def test_savepoint_releases_read_lock():
    with concurrent.futures.ThreadPoolExecutor() as executor, Cluster(dispatchers=1) as cluster:
        cluster.retry_transaction(SCHEMA)
        seller, holder = cluster.connect(), cluster.connect()
        cache_analyses(seller)
        execute_all(holder, BEGIN_READ_COMMITTED, "LOCK holds", "INSERT INTO holds VALUES (5)", "COMMIT")
        execute_all(seller, BEGIN_READ_COMMITTED, READ_SQL, "SAVEPOINT attempt", "INSERT INTO sales VALUES (2)",
                    "ROLLBACK TO attempt")
        future = executor.submit(try_execute_all, holder, BEGIN_READ_COMMITTED, "LOCK holds", HOLD_SQL)
        wait_for_result(lambda: future.done() or cluster.retry_transaction(LIST_WAITERS_SQL), "the lock wait")
        errors = try_execute_all(seller, SALE_SQL, "COMMIT"), future.result(30) or try_execute_all(holder, "COMMIT")
        seats = cluster.retry_transaction(OVERSOLD_SQL)
    assert (seats, errors) == ([], (None, None)), "the seats that are both held and sold, and the errors"
