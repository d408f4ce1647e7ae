"""A parent row must not be deleted after an acknowledged child row has referenced it across column types.

Trigger: a foreign key from varchar(3) to char(3). A transaction at READ COMMITTED inserts a child. One at snapshot isolation
deletes the parent on a replica that lacks the child, and commits after the lease has ended.
Former cause: such a reference has no conflict key. At READ COMMITTED only the table's lock marker stands for it, which a plain
DELETE did not take.
"""

import concurrent.futures
import contextlib

import pytest

from support.cluster import Cluster
from support.home import find_other_replica, wait_for_lease_release
from support.processes import find_applier_pid, pause_process
from support.replicas import execute_on_server
from support.sql import execute_all, retry_transaction, try_execute_all
from support.waiting import wait_for_result

SCHEMA = """
    DROP SCHEMA IF EXISTS sale CASCADE;
    CREATE SCHEMA sale;
    CREATE TABLE sale.venues (code char(3) PRIMARY KEY);
    CREATE TABLE sale.shows (id int PRIMARY KEY, venue_code {child_type} REFERENCES sale.venues);
    INSERT INTO sale.venues VALUES ('MSG')"""
LIST_ORPHANS = "SELECT * FROM sale.shows WHERE NOT EXISTS (SELECT FROM sale.venues WHERE code = venue_code)"
DELETE_PARENT = "DELETE FROM sale.venues WHERE code = 'MSG'"
FIND_SLOW_CALL = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ 'pg_sleep.9'"
MAX_PAUSE_SECONDS = 15
COMMIT_WAIT_SECONDS = 1


@pytest.fixture(scope="module")
def running_cluster():
    with Cluster(dispatchers=1) as cluster:
        yield cluster


def insert_child(cluster, replica, level):
    with contextlib.closing(cluster.connect(replica=replica)) as inserter:
        try_execute_all(inserter, f"BEGIN ISOLATION LEVEL {level}", "INSERT INTO sale.shows VALUES (1, 'MSG')", "COMMIT")


def check_orphans(cluster, sqlstate):
    orphans = [cluster.retry_transaction(LIST_ORPHANS, replica=number) for number in (1, 2)]
    assert orphans == [[], []], f"shows without their venue, by replica: {orphans}; the deletion got {sqlstate or 'no error'}"


def check_lagging_deletion(cluster, child_type, insertion_level):
    cluster.retry_transaction(SCHEMA.format(child_type=child_type))
    replica = find_other_replica(cluster)
    applier_pid = find_applier_pid(cluster, replica)
    wait_for_lease_release(cluster)
    with contextlib.closing(cluster.connect(replica=replica)) as deleter, concurrent.futures.ThreadPoolExecutor(1) as executor:
        retry_transaction(deleter, "SELECT count(*) FROM sale.venues, sale.shows")
        execute_all(deleter, "BEGIN", "SELECT count(*), now() FROM sale.shows")
        with pause_process(applier_pid, MAX_PAUSE_SECONDS):
            insert_child(cluster, 3 - replica, insertion_level)
            wait_for_lease_release(cluster)
            deletion = executor.submit(try_execute_all, deleter, DELETE_PARENT, "COMMIT")
            concurrent.futures.wait([deletion], timeout=COMMIT_WAIT_SECONDS)
    check_orphans(cluster, deletion.result())
    assert deletion.result() in ("40001", "23503")


def test_lagging_replica_keeps_referenced_row(running_cluster):
    check_lagging_deletion(running_cluster, "varchar(3)", "READ COMMITTED")


def test_slow_deletion_keeps_referenced_row(running_cluster):
    running_cluster.retry_transaction(SCHEMA.format(child_type="varchar(3)"))
    replica = find_other_replica(running_cluster)
    wait_for_lease_release(running_cluster)
    with contextlib.closing(running_cluster.connect(replica=replica)) as deleter, \
            concurrent.futures.ThreadPoolExecutor(1) as executor:
        deletion = executor.submit(try_execute_all, deleter, f"{DELETE_PARENT}; SELECT pg_sleep(9)")
        wait_for_result(lambda: execute_on_server(running_cluster, f"replica-{replica}", FIND_SLOW_CALL), "the slow call")
        insert_child(running_cluster, 3 - replica, "READ COMMITTED")
    check_orphans(running_cluster, deletion.result())


def test_control_with_equal_column_types(running_cluster):
    check_lagging_deletion(running_cluster, "char(3)", "READ COMMITTED")


def test_control_with_insertion_at_snapshot_isolation(running_cluster):
    check_lagging_deletion(running_cluster, "varchar(3)", "REPEATABLE READ")
