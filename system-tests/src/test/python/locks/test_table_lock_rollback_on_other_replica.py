"""A routine at READ COMMITTED does not wait for a LOCK TABLE at snapshot isolation on another replica.

Trigger: a client locks a table, sells the last seat on another connection, and rolls the first connection back.
  Meanwhile a routine locks a row of that table, counts and inserts.
Expected: one sale, as on one server.
Actual: two sales.
Cause: the fence delays only the routine's commit, and a rollback leaves no key that it could conflict with.
"""

import concurrent.futures

import pytest

from support.known_issues import known_issue
from support.lock_release import SCHEMA
from support.sql import execute, try_execute

ROUTINE_TIMEOUT_SECONDS = 20


@known_issue(r"buyers of the only seat: \['A', 'B'\]", race="the order of the sessions is not forced")
@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_table_lock_rollback_on_other_replica(cluster):
    cluster.execute(SCHEMA)
    holder, worker, waiter = cluster.connect(replica=1), cluster.connect(replica=1), cluster.connect(replica=2)
    execute(holder, "BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK TABLE shows IN EXCLUSIVE MODE")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(try_execute, waiter, "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT sell_seat()")
        concurrent.futures.wait([future], ROUTINE_TIMEOUT_SECONDS)
        execute(worker, "INSERT INTO sales VALUES ('A')")
        execute(holder, "ROLLBACK")
    try_execute(waiter, "COMMIT")
    buyers = [buyer for buyer, in execute(worker, "TABLE sales ORDER BY 1")]
    assert buyers == ["A"], f"buyers of the only seat: {buyers}"
