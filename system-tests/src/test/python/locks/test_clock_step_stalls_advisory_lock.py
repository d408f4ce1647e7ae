"""A backward step of a replica's wall clock stalls the waiters of an advisory lock.

Trigger: sessions wait for an advisory lock inside their backends, libfaketime sets the clock of PostgreSQL back by an
  hour, and the holder unlocks.
Expected: each waiter gets the lock and keeps its settings, and a cancel request still ends a wait.
Former cause: call_agent polled with pg_sleep, which returns only once the wall clock has reached its end time.
"""

import concurrent.futures

from support.clock import COUNT_WAITERS_SQL, WAIT_SQL, create_cluster_with_clock, step_clock_back
from support.sql import execute, try_execute
from support.waiting import wait_for_result

WAITER_COUNT = 3
TIMEOUT_SECONDS = 45
PARALLEL_SETUP_SQL = """
CREATE FUNCTION take_lock() RETURNS void LANGUAGE plpgsql PARALLEL RESTRICTED AS 'BEGIN PERFORM pg_advisory_xact_lock(4); END';
CREATE TABLE numbers AS SELECT generate_series(1, 1000);
SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0"""


def test_clock_step_stalls_advisory_lock():
    with create_cluster_with_clock() as (cluster, clock_path):
        holder = cluster.connect()
        execute(holder, "SELECT pg_advisory_lock(1), pg_advisory_lock(3)")
        executor = concurrent.futures.ThreadPoolExecutor(WAITER_COUNT + 1)
        waiters = [cluster.connect(application_name="waiter") for _ in range(WAITER_COUNT + 1)]
        futures = [executor.submit(try_execute, waiter, WAIT_SQL.format(key=key))
                   for waiter, key in zip(waiters, [1] * WAITER_COUNT + [3])]
        wait_for_result(lambda: execute(holder, COUNT_WAITERS_SQL) == [(len(waiters),)], "the lock waits")
        step_clock_back(clock_path, holder)
        waiters[-1].cancel()
        execute(holder, "SELECT pg_advisory_unlock(1)")
        concurrent.futures.wait(futures, TIMEOUT_SECONDS)
        results = [future.result() if future.done() else "stalled" for future in futures]
        # The sleep that survives the step needs a subtransaction, which parallel mode forbids.
        execute(holder, PARALLEL_SETUP_SQL)
        execute(holder, "SELECT take_lock(), count(*) FROM numbers")
    expected_results = [([("", "", "waiter")], None)] * WAITER_COUNT + [(None, "57014")]
    assert results == expected_results, f"results of the waiters: {results}"
