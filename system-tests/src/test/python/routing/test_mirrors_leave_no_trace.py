"""A dispatcher warms a standby replica with copies of real statements, which must have no effect."""

import contextlib

import pytest

from support.nodes import get_process_id
from support.processes import list_backend_pids
from support.sql import execute, retry_transaction
from support.waiting import CONDITION_TIMEOUT_SECONDS, wait_until

# Mirrors start once ReplicaWarmer.WARM_ATTEMPT_COUNT attempts have run on one replica.
WARM_ATTEMPT_COUNT = 3000
ROUND_COUNT = 200
SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ"


@pytest.mark.cluster(replicas=2, dispatchers=1, settings={"dispatcher.event_loops": 1})
def test_mirrors_leave_no_trace(cluster):
    with contextlib.closing(cluster.connect()) as connection:
        execute(connection, """CREATE TABLE shows (id int PRIMARY KEY, sold int); INSERT INTO shows VALUES (1, 0);
                               CREATE TABLE orders (id int PRIMARY KEY)""")
        execute(connection, "SET lazyrep.replica = 'replica-1'")
        for index in range(WARM_ATTEMPT_COUNT):
            execute(connection, "SELECT %s", (index,))
        execute(connection, "RESET lazyrep.replica")
        [(table_path,)] = cluster.execute("SELECT pg_relation_filepath('orders')", replica=2)
        initial_version = cluster.get_committed_version()
        sold_count = 0

        def run_until_mirrored():
            nonlocal sold_count
            for index in range(ROUND_COUNT):
                retry_transaction(connection, "UPDATE shows SET sold = sold + 1 WHERE id = 1")
                execute(connection, SNAPSHOT)
                execute(connection, "INSERT INTO orders VALUES (%s)", (index,))
                execute(connection, "ROLLBACK")
            sold_count += ROUND_COUNT
            return list_backend_pids(get_process_id(cluster, "replica-2"), table_path, is_agent=False)

        assert wait_until(run_until_mirrored, CONDITION_TIMEOUT_SECONDS), "no mirror has run"

    assert cluster.get_committed_version() == initial_version + sold_count
    for replica in (1, 2):
        assert cluster.execute("SELECT sold, (SELECT count(*) FROM orders) FROM shows", replica=replica) == [(sold_count, 0)]
    count_locks_sql = "SELECT count(*) FROM pg_locks WHERE relation = 'orders'::regclass"
    assert wait_until(lambda: cluster.execute(count_locks_sql, replica=2) == [(0,)], CONDITION_TIMEOUT_SECONDS)
