#!/usr/bin/python3
"""A backward step of a replica's wall clock stalls the waiters of an advisory lock.

Trigger: sessions wait for an advisory lock inside their backends, libfaketime sets the clock of PostgreSQL back by
  an hour, and the holder unlocks. The control leaves the clock unchanged.
Expected: each waiter gets the lock and keeps its settings, and a cancel request still ends a wait.
Actual: the first waiter sleeps for the hour, and holds the lock meanwhile.
Cause: call_agent polled with pg_sleep, which returns only once the wall clock has reached its end time.
"""

import concurrent.futures
import pathlib
import tempfile

from harness import Cluster, execute, run_reproducer, wait_for_result
from isolation_support import try_execute
from stall_support import write_postgres_wrapper

WAITER_COUNT = 3
TIMEOUT_SECONDS = 45
FAKETIME_COMMANDS = """
export LD_PRELOAD='/usr/$LIB/faketime/libfaketime.so.1' FAKETIME_TIMESTAMP_FILE='{clock_path}'
export FAKETIME_NO_CACHE=1 FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1
"""
# A session-level lock call cannot be repeated, so the second call waits in the backend.
WAIT_SQL = "SELECT pg_advisory_lock_shared(2), pg_advisory_xact_lock({key}), current_setting('application_name')"
PARALLEL_SETUP_SQL = """
CREATE FUNCTION take_lock() RETURNS void LANGUAGE plpgsql PARALLEL RESTRICTED AS 'BEGIN PERFORM pg_advisory_xact_lock(4); END';
CREATE TABLE numbers AS SELECT generate_series(1, 1000);
SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0"""
COUNT_WAITERS_SQL = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"


def set_clock_offset(clock_path, offset_seconds):
    temporary_path = clock_path.with_suffix(".new")
    temporary_path.write_text(f"{offset_seconds:+d}\n")
    temporary_path.chmod(0o644)
    temporary_path.replace(clock_path)


def reproduce(launcher, port, is_control):
    with tempfile.TemporaryDirectory() as directory_name:
        directory = pathlib.Path(directory_name)
        clock_path = directory / "clock"
        set_clock_offset(clock_path, 0)
        write_postgres_wrapper(directory, FAKETIME_COMMANDS.format(clock_path=clock_path))
        with Cluster(launcher, port, replicas=1, dispatchers=1, settings={"postgres.bin_directory": directory}) as cluster:
            holder = cluster.connect()
            execute(holder, "SELECT pg_advisory_lock(1), pg_advisory_lock(3)")
            executor = concurrent.futures.ThreadPoolExecutor(WAITER_COUNT + 1)
            waiters = [cluster.connect(application_name="waiter") for _ in range(WAITER_COUNT + 1)]
            futures = [executor.submit(try_execute, waiter, WAIT_SQL.format(key=key))
                       for waiter, key in zip(waiters, [1] * WAITER_COUNT + [3])]
            wait_for_result(lambda: execute(holder, COUNT_WAITERS_SQL) == [(len(waiters),)], "the lock waits")
            [(old_time,)] = execute(holder, "SELECT clock_timestamp()")
            if not is_control:
                set_clock_offset(clock_path, -3600)
                wait_for_result(lambda: execute(holder, "SELECT clock_timestamp()")[0][0] < old_time, "the clock step")
            waiters[-1].cancel()
            execute(holder, "SELECT pg_advisory_unlock(1)")
            concurrent.futures.wait(futures, TIMEOUT_SECONDS)
            results = [future.result() if future.done() else "stalled" for future in futures]
            # The sleep that survives the step needs a subtransaction, which parallel mode forbids.
            execute(holder, PARALLEL_SETUP_SQL)
            execute(holder, "SELECT take_lock(), count(*) FROM numbers")
    expected_results = [([("", "", "waiter")], None)] * WAITER_COUNT + [(None, "57014")]
    return results == expected_results, f"results of the waiters: {results}"


run_reproducer(reproduce)
