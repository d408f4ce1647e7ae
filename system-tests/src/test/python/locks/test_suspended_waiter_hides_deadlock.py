"""A session with an advisory lock must stay visible to the deadlock search while it waits for a row.

Promise: a cycle of advisory and row locks gives 40P01 within a few seconds.
Trigger: with postgres.max_connections = 20, 30 statements wait for a row, and then one whose session has an advisory
  lock.
Expected: pg_blocking_pids keeps reporting a blocker for it, and the cycle ends with 40P01.
Former cause: LockWaiterQueue suspended it, so the search saw it only during its short turns.
"""

import concurrent.futures
import time

import pytest

from support.sql import execute, find_error
from support.waiting import CONDITION_TIMEOUT_SECONDS, wait_until

LOCK_QUERY = "TABLE shows FOR UPDATE"


def has_uninterrupted_wait(observer, process_id):
    """Returns whether 20 consecutive listings, which span several turns, show a blocker of `process_id`."""
    for _ in range(20):
        if not execute(observer, "SELECT pg_blocking_pids(%s)", [process_id])[0][0]:
            return False
        time.sleep(0.1)
    return True


@pytest.mark.cluster(replicas=1, dispatchers=1, settings={"postgres.max_connections": 20})
def test_suspended_waiter_hides_deadlock(cluster):
    cluster.execute("CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1)")
    row_holder, advisory_holder, observer = cluster.connect(), cluster.connect(), cluster.connect()
    # A login needs a backend, and the waiters occupy them.
    other_waiters = [cluster.connect() for _ in range(30)]
    process_id = execute(advisory_holder, "SELECT pg_backend_pid(), pg_advisory_lock(1)")[0][0]
    execute(row_holder, f"BEGIN ISOLATION LEVEL READ COMMITTED; {LOCK_QUERY}")
    with concurrent.futures.ThreadPoolExecutor(31) as executor:
        try:
            for connection in other_waiters:
                executor.submit(find_error, connection, LOCK_QUERY)
            time.sleep(1)
            waiter = executor.submit(find_error, advisory_holder, LOCK_QUERY)
            is_visible = wait_until(lambda: waiter.done() or has_uninterrupted_wait(observer, process_id),
                                    CONDITION_TIMEOUT_SECONDS)
            if waiter.done():
                raise RuntimeError(f"the wait for the row ended with {waiter.result()}")
            error = find_error(row_holder, "SELECT pg_advisory_xact_lock(1)") if is_visible else None
        finally:
            row_holder.close()
    assert is_visible and str(error).startswith("40P01"), f"visible: {is_visible}; error of the cycle: {error}"
