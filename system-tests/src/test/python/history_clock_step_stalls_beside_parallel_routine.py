#!/usr/bin/python3
"""If any routine is PARALLEL SAFE, a backward step of a replica's wall clock stalls the waiter of an advisory lock.

Trigger: as in history_clock_step_stalls_advisory_lock.py. The control's routine is PARALLEL UNSAFE.
Expected: the waiter gets the released lock.
Cause: call_agent then polls with pg_sleep, because parallel mode forbids the subtransaction of lazyrep_sleep.
"""

import concurrent.futures

from clock_step_support import COUNT_WAITERS_SQL, WAIT_SQL, create_cluster_with_clock, step_clock_back
from harness import execute, run_reproducer, wait_for_result

TIMEOUT_SECONDS = 15


def reproduce(launcher, port, is_control):
    with create_cluster_with_clock(launcher, port) as (cluster, clock_path):
        label = "UNSAFE" if is_control else "SAFE"
        cluster.retry_transaction(f"CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql STABLE PARALLEL {label} RETURN 2")
        holder = cluster.connect()
        execute(holder, "SELECT pg_advisory_lock(1)")
        future = concurrent.futures.ThreadPoolExecutor().submit(execute, cluster.connect(), WAIT_SQL.format(key=1))
        wait_for_result(lambda: execute(holder, COUNT_WAITERS_SQL) == [(1,)], "the lock wait")
        step_clock_back(clock_path, holder)
        execute(holder, "SELECT pg_advisory_unlock(1)")
        try:
            future.result(TIMEOUT_SECONDS)
        except concurrent.futures.TimeoutError:
            return False, f"the waiter did not get the released lock within {TIMEOUT_SECONDS} s"
    return True, "the waiter got the lock"


run_reproducer(reproduce)
