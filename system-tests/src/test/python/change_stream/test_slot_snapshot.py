"""A slot starts exactly at its snapshot, and the initial copy may take any time."""

import concurrent.futures
import contextlib

import pytest

from support.change_stream import connect_for_replication, publish_all_tables, read_rows
from support.nodes import get_process_id
from support.processes import pause_processes
from support.sql import execute
from support.waiting import wait_for_result

BEGIN = "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ"
CREATE_SLOT = "CREATE_REPLICATION_SLOT consumer LOGICAL pgoutput (SNAPSHOT 'use')"


@pytest.mark.cluster(dispatchers=1, settings={"dispatcher.start_timeout_ms": 90_000})
def test_slot_moves_to_later_snapshot(cluster):
    """The replica that is asked first is paused, so commits precede the snapshot and follow the slot's creation."""
    publish_all_tables(cluster, "CREATE TABLE items (id int PRIMARY KEY)")
    cluster.wait_for_replica(2)
    with contextlib.closing(connect_for_replication(cluster)) as connection, \
            concurrent.futures.ThreadPoolExecutor() as executor:
        execute(connection, BEGIN)
        with pause_processes([get_process_id(cluster, "replica-2")]):
            creation = executor.submit(execute, connection, CREATE_SLOT)
            wait_for_result(lambda: cluster.execute("TABLE pg_replication_slots", replica=1), "the slot")
            cluster.retry_transaction("INSERT INTO items VALUES (1)", replica=1)
            creation.result()
        cluster.retry_transaction("INSERT INTO items VALUES (2)")
        copied_rows = execute(connection, "SELECT id::text FROM items")

    assert copied_rows + [row for [row] in read_rows(cluster)] == [("1",), ("2",)]


@pytest.mark.cluster(replicas=1, dispatchers=1, settings={"postgres.max_transaction_age_ms": 8000})
def test_copy_has_no_age_limit(cluster):
    publish_all_tables(cluster, "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)")
    with contextlib.closing(connect_for_replication(cluster)) as connection:
        execute(connection, BEGIN)
        execute(connection, CREATE_SLOT)

        assert execute(connection, "SELECT id FROM items, pg_sleep(12)") == [(1,)]
