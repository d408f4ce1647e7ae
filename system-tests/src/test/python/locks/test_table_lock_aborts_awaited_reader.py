"""A LOCK TABLE waits for a seller, and then makes that seller's COMMIT fail.

Trigger: a seller has read the holds and inserted a sale. A LOCK TABLE at snapshot isolation waits for it.
Expected: the seller commits, and the holder then sees the sale, as on one server.
Former cause: Preconditions.onTablesResolved fences the read lock before the LOCK TABLE waits on its replica. The
  seller's commit is FENCED, releases its lock, and loses to the holder.
"""

import concurrent.futures
import time

from support.cluster import Cluster
from support.lock_release import LIST_WAITERS_SQL
from support.read_locks import BEGIN_READ_COMMITTED, HOLD_SQL, READ_SQL, SALE_SQL, SCHEMA, cache_analyses
from support.sql import execute, execute_all, try_execute_all
from support.waiting import wait_for_result

CLIENT_DELAY_SECONDS = 0.2
ATTEMPT_COUNT = 3


def hold_seat(holder, mode):
    execute_all(holder, "BEGIN", f"LOCK holds IN {mode} MODE")
    time.sleep(CLIENT_DELAY_SECONDS)
    return try_execute_all(holder, HOLD_SQL, "COMMIT")


def test_table_lock_aborts_awaited_reader():
    errors = {}
    with concurrent.futures.ThreadPoolExecutor() as executor, \
            Cluster(replicas=1, dispatchers=1) as cluster:
        cluster.retry_transaction(SCHEMA)
        seller, holder = cluster.connect(), cluster.connect()
        # A LOCK TABLE that has waited for 2 s aborts the seller, so a slow attempt can fail.
        for begin_sql in ["BEGIN", BEGIN_READ_COMMITTED] * ATTEMPT_COUNT:
            if errors.get(begin_sql) == (None, None):
                continue
            execute(holder, "DELETE FROM holds; DELETE FROM sales")
            cache_analyses(seller)
            execute_all(seller, begin_sql, SALE_SQL, READ_SQL)
            future = executor.submit(hold_seat, holder, "ACCESS EXCLUSIVE")
            wait_for_result(lambda: future.done() or cluster.retry_transaction(LIST_WAITERS_SQL), "the lock wait")
            errors[begin_sql] = try_execute_all(seller, "COMMIT"), future.result(30)
    assert set(errors.values()) == {(None, None)}, f"errors of the seller and the holder: {errors}"
