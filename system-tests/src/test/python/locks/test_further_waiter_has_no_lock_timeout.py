"""A lock_timeout from set_config does not expire while a quarter of the pool has older waiters of that kind.

Trigger: with 20 connections, 10 transactions are open, and 4 waiters have cleared their lock_timeout by set_config.
Expected: a further waiter, which sets its lock_timeout to 2 s, gets 55P03.
Cause: LockWaiterQueue suspends it, and each turn restarts the backend's timer.
"""

import concurrent.futures

import pytest

from support.known_issues import known_issue
from support.replicas import execute_on_server
from support.sql import execute, try_execute
from support.waiting import CONDITION_TIMEOUT_SECONDS, wait_for_result

SETTINGS = {"postgres.max_connections": 20, "postgres.connection_wait_timeout_ms": CONDITION_TIMEOUT_SECONDS * 1000}
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
WAIT_SQL = f"{BEGIN}; SELECT set_config('lock_timeout', %s, true); SELECT FROM shows FOR UPDATE; COMMIT"
COUNT_WAITERS_SQL = "SELECT count(*) FROM pg_lock_status() WHERE NOT granted"
TIMEOUT_SECONDS = 15


@known_issue("a lock_timeout of 2 s did not expire")
@pytest.mark.cluster(replicas=1, dispatchers=1, settings=SETTINGS)
def test_further_waiter_has_no_lock_timeout(cluster):
    cluster.retry_transaction(
        "CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1); CREATE TABLE orders (id int)")
    holder, *writers = [cluster.connect() for _ in range(10)]
    execute(holder, f"{BEGIN}; SELECT FROM shows FOR UPDATE")
    executor = concurrent.futures.ThreadPoolExecutor(5)
    older_waiter_count = 4
    for _ in range(older_waiter_count):
        executor.submit(execute, cluster.connect(), WAIT_SQL, ("0",))
    wait_for_result(lambda: execute_on_server(cluster, "replica-1", COUNT_WAITERS_SQL) == [(older_waiter_count,)],
                    "the older waiters")
    for writer in writers:
        execute(writer, f"{BEGIN}; INSERT INTO orders VALUES (1)")
    try:
        _, sqlstate = executor.submit(try_execute, cluster.connect(), WAIT_SQL, ("2s",)).result(TIMEOUT_SECONDS)
    except concurrent.futures.TimeoutError:
        pytest.fail(f"a lock_timeout of 2 s did not expire within {TIMEOUT_SECONDS} s")
    assert sqlstate == "55P03", f"the waiter got {sqlstate}"
