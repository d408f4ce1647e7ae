#!/usr/bin/python3
"""A LOCK TABLE waits for a seller, and then makes that seller's COMMIT fail.

Promise: S1, and docs/sql.md: one gets 40001 "unless one has waited for the other".
Trigger: a seller has read the holds and inserted a sale. A LOCK TABLE at snapshot isolation waits for it.
Expected: the seller commits, and the holder then sees the sale, as on one server.
Actual: the seller gets 40001, at either isolation level.
Cause: Preconditions.onTablesResolved fences the read lock before the LOCK TABLE waits on its replica. The seller's commit
  is FENCED, releases its lock, and loses to the holder.
Control: the mode is EXCLUSIVE, and the holder's lock precedes the seller's COMMIT without a wait.
"""

import concurrent.futures
import time

from harness import Cluster, execute, run_reproducer, wait_for_result
from lock_release_support import LIST_WAITERS_SQL
from read_lock_support import (BEGIN_READ_COMMITTED, HOLD_SQL, READ_SQL, SALE_SQL, SCHEMA, cache_analyses, execute_all,
                               try_execute_all)

CLIENT_DELAY_SECONDS = 0.2
ATTEMPT_COUNT = 3


def hold_seat(holder, mode):
    execute_all(holder, "BEGIN", f"LOCK holds IN {mode} MODE")
    time.sleep(CLIENT_DELAY_SECONDS)
    return try_execute_all(holder, HOLD_SQL, "COMMIT")


def reproduce(launcher, port, is_control):
    errors = {}
    with concurrent.futures.ThreadPoolExecutor() as executor, \
            Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        cluster.retry_transaction(SCHEMA)
        seller, holder = cluster.connect(), cluster.connect()
        # A LOCK TABLE that has waited for 2 s aborts the seller, so a slow attempt can fail.
        for begin_sql in ["BEGIN", BEGIN_READ_COMMITTED] * ATTEMPT_COUNT:
            if errors.get(begin_sql) == (None, None):
                continue
            execute(holder, "DELETE FROM holds; DELETE FROM sales")
            cache_analyses(seller)
            execute_all(seller, begin_sql, SALE_SQL, READ_SQL)
            future = executor.submit(hold_seat, holder, "EXCLUSIVE" if is_control else "ACCESS EXCLUSIVE")
            wait_for_result(lambda: future.done() or cluster.retry_transaction(LIST_WAITERS_SQL), "the lock wait")
            errors[begin_sql] = try_execute_all(seller, "COMMIT"), future.result(30)
    return set(errors.values()) == {(None, None)}, f"errors of the seller and the holder: {errors}"


run_reproducer(reproduce)
