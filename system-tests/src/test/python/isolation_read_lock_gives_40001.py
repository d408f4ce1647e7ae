#!/usr/bin/python3
"""Where one server makes a LOCK TABLE and a read wait for each other, one gets 40001.

Promises: S1 and S4. docs/sql.md describes the error.
Trigger: a holder locks the holds for seat 2, and a seller reads them and sells seat 1. They use two replicas, or the read
  leads an ordinary transaction at READ COMMITTED. Or the holder is idle for 2 s, in which the seller commits.
Expected: both commit.
Cause: the lock exists on one replica, so only certification orders the two.
Control: the holder's mode is EXCLUSIVE.
"""

import concurrent.futures

from harness import Cluster, run_reproducer, wait_for_result
from lock_release_support import LIST_WAITERS_SQL
from read_lock_support import (BEGIN_READ_COMMITTED, READ_SQL, SALE_SQL, SCHEMA, cache_analyses, execute_all,
                               try_execute_all)


def reproduce(launcher, port, is_control):
    hold = ["LOCK holds IN EXCLUSIVE MODE" if is_control else "LOCK holds", "INSERT INTO holds VALUES (2)"]
    errors = {}
    with concurrent.futures.ThreadPoolExecutor() as executor, Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.retry_transaction(SCHEMA)
        fixed, ordinary = [cluster.connect(replica=1), cluster.connect(replica=2)], [cluster.connect(), cluster.connect()]
        for connection in fixed + ordinary:
            cache_analyses(connection)
        seller, holder = fixed
        execute_all(holder, "BEGIN", *hold)
        future = executor.submit(try_execute_all, seller, "BEGIN", READ_SQL, SALE_SQL, "COMMIT")
        concurrent.futures.wait([future], timeout=5)
        holder_error = try_execute_all(holder, "COMMIT")
        errors["idle holder"] = future.result(30), holder_error
        for begin_sql, (seller, holder) in ("BEGIN", fixed), (BEGIN_READ_COMMITTED, ordinary):
            execute_all(seller, begin_sql, READ_SQL, SALE_SQL)
            future = executor.submit(try_execute_all, holder, begin_sql, *hold, "COMMIT")
            wait_for_result(lambda: future.done() or cluster.retry_transaction(LIST_WAITERS_SQL), "the lock wait")
            errors[begin_sql] = try_execute_all(seller, "COMMIT"), future.result(30)
    return set(errors.values()) == {(None, None)}, f"errors of the seller and the holder: {errors}"


run_reproducer(reproduce)
