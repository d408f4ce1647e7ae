"""After a holder's 40001, the session's next transaction stops the table's writers.

A transaction that locks nothing blocks nobody.
Trigger: a holder loses to a reader. Its connection, as in a pool, then runs a report of 5 s that uses no table.
Former cause: Preconditions gives RetryFences to any next interactive transaction of the session.
"""

import concurrent.futures

import pytest

from support.read_locks import READ_SQL, SALE_SQL, SCHEMA, cache_analyses
from support.sql import execute_all, try_execute_all


@pytest.mark.cluster(dispatchers=1)
def test_retry_fence_blocks_unrelated_writer(cluster):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.retry_transaction(SCHEMA)
        seller, holder = cluster.connect(), cluster.connect()
        cache_analyses(seller)
        execute_all(holder, "BEGIN", "SELECT now()")
        execute_all(seller, "BEGIN", READ_SQL, SALE_SQL, "COMMIT", "SET lock_timeout = '3s'")
        holder_error = try_execute_all(holder, "LOCK holds", "INSERT INTO holds VALUES (5)", "COMMIT")
        execute_all(holder, "BEGIN", "SELECT random()")
        executor.submit(execute_all, holder, "SELECT pg_sleep(5)", "COMMIT")
        error = try_execute_all(seller, "INSERT INTO holds VALUES (6)")
        assert error is None, f"error of the INSERT: {error}; of the earlier holder: {holder_error}"
