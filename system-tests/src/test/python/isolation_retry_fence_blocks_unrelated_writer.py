#!/usr/bin/python3
"""After a holder's 40001, the session's next transaction stops the table's writers.

Promise: S1. A transaction that locks nothing blocks nobody.
Trigger: a holder loses to a reader. Its connection, as in a pool, then runs a report of 5 s that uses no table.
Actual: another client's INSERT into the holds waits for the report, or gets 55P03 with a lock_timeout.
Cause: Preconditions gives RetryFences to any next interactive transaction of the session.
Control: an empty transaction precedes the report, and consumes the fences.
"""

import concurrent.futures

from harness import Cluster, run_reproducer
from read_lock_support import READ_SQL, SALE_SQL, SCHEMA, cache_analyses, execute_all, try_execute_all


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.retry_transaction(SCHEMA)
        seller, holder = cluster.connect(replica=1), cluster.connect()
        cache_analyses(seller)
        execute_all(holder, "BEGIN", "SELECT now()")
        execute_all(seller, "BEGIN", READ_SQL, SALE_SQL, "COMMIT", "SET lock_timeout = '3s'")
        holder_error = try_execute_all(holder, "LOCK holds", "INSERT INTO holds VALUES (5)", "COMMIT")
        execute_all(holder, *["BEGIN", "SELECT random()", "COMMIT"] * is_control, "BEGIN", "SELECT random()")
        executor.submit(execute_all, holder, "SELECT pg_sleep(5)", "COMMIT")
        error = try_execute_all(seller, "INSERT INTO holds VALUES (6)")
        return error is None, f"error of the INSERT: {error}; of the earlier holder: {holder_error}"


run_reproducer(reproduce)
