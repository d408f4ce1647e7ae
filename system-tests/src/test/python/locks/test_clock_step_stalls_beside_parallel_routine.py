"""If any routine is PARALLEL SAFE, a backward step of a replica's wall clock stalls the waiter of an advisory lock.

Trigger: as in test_clock_step_stalls_advisory_lock.py.
Expected: the waiter gets the released lock.
Cause: call_agent then polls with pg_sleep, because parallel mode forbids the subtransaction of lazyrep_sleep.
"""

import concurrent.futures

import pytest

from support.clock import COUNT_WAITERS_SQL, WAIT_SQL, create_cluster_with_clock, step_clock_back
from support.known_issues import known_issue
from support.sql import execute
from support.waiting import wait_for_result

TIMEOUT_SECONDS = 15


@known_issue("the waiter did not get the released lock")
def test_clock_step_stalls_beside_parallel_routine():
    with create_cluster_with_clock() as (cluster, clock_path):
        label = "SAFE"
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
            pytest.fail(f"the waiter did not get the released lock within {TIMEOUT_SECONDS} s")
