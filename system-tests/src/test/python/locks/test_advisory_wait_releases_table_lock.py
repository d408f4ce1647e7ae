"""A transaction must keep its table lock while it waits for an advisory lock.

Trigger: a transaction locks a table and then waits for an advisory lock whose holder is idle.
  Another session writes the table.
Expected: the writer waits, and both commit.
Former cause: no deadlock search saw a commit that waited for a fence, so the wait released the fences.
"""

import concurrent.futures
import contextlib

import pytest

from support.lock_release import LIST_WAITERS_SQL
from support.sql import execute, try_execute
from support.waiting import wait_for_result

# It exceeds the idle timeout of a busy table's lease, and the time after which an unused lease ends.
WAIT_SECONDS = 6


@pytest.mark.cluster(dispatchers=1)
def test_advisory_wait_releases_table_lock(cluster):
    cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY)")
    holder, waiter, writer = cluster.connect(), cluster.connect(), cluster.connect()
    execute(holder, "SELECT pg_advisory_lock(1)")
    execute(waiter, "BEGIN; LOCK TABLE seats; INSERT INTO seats VALUES (1)")
    with concurrent.futures.ThreadPoolExecutor() as executor, contextlib.closing(holder):
        commit = executor.submit(try_execute, waiter, "SELECT pg_advisory_xact_lock(1); COMMIT")
        write = executor.submit(try_execute, writer, "INSERT INTO seats VALUES (2)")
        wait_for_result(lambda: write.done() or cluster.retry_transaction(LIST_WAITERS_SQL) == 2, "both lock waits")
        finished, _ = concurrent.futures.wait([commit, write], WAIT_SECONDS)
    assert not finished, f"statements have passed a lock: {[future.result() for future in finished]}"
    assert [commit.result()[1], write.result()[1]] == [None, None]
