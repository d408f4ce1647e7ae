"""Two table locks in SHARE mode must not exclude each other.

Trigger: two transactions lock one table in SHARE mode, the second with NOWAIT. Each reads it, and writes another table.
Expected: both commit, as on one server, and a writer of the table waits for both.
Former cause: SHARE had the same fence and the same conflicts as the stronger modes.
"""

import pytest

from support.lock_release import start_waiting_statement
from support.sql import execute, execute_all, retry_transaction, try_execute_all

SCHEMA = "CREATE TABLE seats (id int PRIMARY KEY); CREATE TABLE reports (seat_count int)"
LOCK_SQL = "LOCK TABLE seats IN SHARE MODE"
REPORT_SQL = "INSERT INTO reports SELECT count(*) FROM seats"


@pytest.mark.cluster(replicas=1, dispatchers=1)
@pytest.mark.parametrize("level", ["REPEATABLE READ", "READ COMMITTED"])
def test_share_locks_exclude_each_other(shared_cluster, level):
    shared_cluster.retry_transaction(SCHEMA)
    first, second, writer = (shared_cluster.connect() for _ in range(3))
    retry_transaction(first, f"BEGIN ISOLATION LEVEL {level}; {LOCK_SQL}")
    execute_all(second, f"BEGIN ISOLATION LEVEL {level}", f"{LOCK_SQL} NOWAIT", REPORT_SQL)
    with start_waiting_statement(shared_cluster, second, writer, "INSERT INTO seats VALUES (1)") as insertion:
        execute_all(first, REPORT_SQL, "COMMIT")
        assert not insertion.done()
        execute(second, "COMMIT")
    assert insertion.result() == (1, None)
    assert execute(writer, "TABLE reports") == [(0,), (0,)]


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_share_lock_after_snapshot_misses_no_row(shared_cluster):
    shared_cluster.retry_transaction(SCHEMA)
    holder = shared_cluster.connect()
    execute_all(holder, "BEGIN", "SELECT now()")
    shared_cluster.retry_transaction("INSERT INTO seats VALUES (1)")
    assert try_execute_all(holder, LOCK_SQL, REPORT_SQL, "COMMIT") == "40001"
