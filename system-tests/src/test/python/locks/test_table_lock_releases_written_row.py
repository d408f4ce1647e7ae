"""A paused writer keeps the lock of its updated row, or gets an error, when it takes another lock.

Trigger: at snapshot isolation, A updates the show's row and pauses, and B waits for that row with FOR UPDATE. A then locks
another table, away from the home or after a change of that table, or takes an advisory lock with a later previous holder.

Cause: each of these replayed A after a rollback. B got the row in between, and both committed. The row here guards a check
and an insert on another connection, so the last ticket was sold twice.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.home import find_other_replica, wait_for_lease_release
from support.sql import execute, execute_all, try_execute_all

SCHEMA = """CREATE TABLE shows (id int PRIMARY KEY, revision int); INSERT INTO shows VALUES (7, 0);
    CREATE TABLE tickets (fan text PRIMARY KEY); CREATE TABLE reports (id int)"""
INSERT_REPORT = "INSERT INTO reports VALUES (1)"
ADVISORY_LOCK = "SELECT pg_advisory_xact_lock(1)"
# Whether A runs away from the home, a third client's transaction, and A's later statements.
CASES = {"table_lock_away": (True, "SELECT 1", ["LOCK TABLE reports"]),
         "lock_of_changed_table": (False, INSERT_REPORT, ["LOCK TABLE reports"]),
         "advisory_lock": (False, f"{ADVISORY_LOCK}; {INSERT_REPORT}", [ADVISORY_LOCK, "SELECT 1"])}
pytestmark = pytest.mark.cluster(replicas=2, dispatchers=1)


def sell_as_second_holder(cluster):
    with contextlib.closing(cluster.connect()) as connection:
        execute_all(connection, "BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT FROM shows WHERE id = 7 FOR UPDATE")
        cluster.execute("INSERT INTO tickets SELECT 'B' WHERE NOT EXISTS (SELECT FROM tickets)")
        execute(connection, "COMMIT")


def sell_last_ticket(cluster, is_away, concurrent_sql, later_statements):
    cluster.retry_transaction(SCHEMA)
    replica = find_other_replica(cluster) if is_away else None
    wait_for_lease_release(cluster)
    with contextlib.closing(cluster.connect(replica=replica)) as writer, ThreadPoolExecutor() as executor:
        execute_all(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ", "UPDATE shows SET revision = revision + 1 WHERE id = 7")
        assert cluster.execute("SELECT fan FROM tickets") == []
        second_sale = executor.submit(sell_as_second_holder, cluster)
        time.sleep(0.5)
        assert not second_sale.done()
        cluster.execute(concurrent_sql)
        if try_execute_all(writer, *later_statements) is None:
            cluster.execute("INSERT INTO tickets VALUES ('A')")
            assert try_execute_all(writer, "COMMIT") in (None, "40001")
        second_sale.result()
    return [fan for (fan,) in cluster.execute("SELECT fan FROM tickets ORDER BY fan")]


@pytest.mark.parametrize("case", CASES)
def test_writer_keeps_row_or_gets_error(shared_cluster, case):
    buyers = sell_last_ticket(shared_cluster, *CASES[case])
    assert len(buyers) == 1, f"buyers of the only ticket: {buyers}"


@pytest.mark.parametrize("is_away", [True, False])
def test_control_without_later_lock(shared_cluster, is_away):
    assert sell_last_ticket(shared_cluster, is_away, INSERT_REPORT, ["SELECT 1"]) == ["A"]
