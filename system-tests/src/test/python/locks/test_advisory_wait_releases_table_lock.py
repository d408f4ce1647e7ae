"""A transaction loses its table lock while it waits for an advisory lock.

Trigger: with dispatcher.deadlock_timeout_ms = 500, a transaction locks a table and then waits for an advisory lock
  whose holder is idle. A writer of the table runs on another replica.
Expected: the writer waits, and the transaction commits.
Actual: the writer commits, and the transaction gets 40001.
Cause: no deadlock search sees a commit that waits for a fence, so LockCallHandler.awaitLock releases the fences.
"""

import concurrent.futures

from support.cluster import Cluster
from support.known_issues import known_issue
from support.sql import execute, try_execute


@known_issue("SQLSTATE of the table lock's holder: 40001", race="the order of the sessions is not forced")
def test_advisory_wait_releases_table_lock():
    settings = {"dispatcher.deadlock_timeout_ms": 500}
    with Cluster(dispatchers=1, settings=settings) as cluster:
        cluster.execute("CREATE TABLE seats (id int PRIMARY KEY)")
        holder, waiter, writer = cluster.connect(), cluster.connect(replica=1), cluster.connect(replica=2)
        execute(holder, "SELECT pg_advisory_lock(1)")
        execute(waiter, "BEGIN; LOCK TABLE seats; INSERT INTO seats VALUES (1)")
        with concurrent.futures.ThreadPoolExecutor() as executor:
            result = executor.submit(try_execute, waiter, "SELECT pg_advisory_xact_lock(1); COMMIT")
            concurrent.futures.wait([executor.submit(try_execute, writer, "INSERT INTO seats VALUES (2)")], timeout=4)
            holder.close()
            _, error = result.result(30)
    assert error is None, f"SQLSTATE of the table lock's holder: {error}"
