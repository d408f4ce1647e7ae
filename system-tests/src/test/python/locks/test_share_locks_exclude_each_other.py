"""At snapshot isolation, two table locks in SHARE mode exclude each other.

Trigger: two transactions lock one table in SHARE mode, the second with NOWAIT.
Cause: FenceRequest gives SHARE the same exclusive fence as the stronger modes.
"""

import psycopg2.errors
import pytest

from support.known_issues import known_issue
from support.sql import execute, retry_transaction


@known_issue("the second SHARE lock got 55P03")
@pytest.mark.cluster(replicas=1, dispatchers=1, settings={"dispatcher.fence_idle_timeout_ms": 600_000})
def test_share_locks_exclude_each_other(cluster):
    level = "REPEATABLE READ"
    cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY)")
    first, second = cluster.connect(), cluster.connect()
    statement = f"BEGIN ISOLATION LEVEL {level}; LOCK TABLE seats IN SHARE MODE"
    retry_transaction(first, statement)
    try:
        retry_transaction(second, f"{statement} NOWAIT")
    except psycopg2.errors.LockNotAvailable:
        pytest.fail("the second SHARE lock got 55P03")
    for connection in (first, second):
        execute(connection, "COMMIT")
