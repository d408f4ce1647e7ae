"""The early apply of a large transaction skips no row that a concurrent commit on its server has moved.

It runs at READ COMMITTED, and most of its statements find a row and then go to its ctid. A session on one replica's own socket
forces the race: it rewrites a row with equal values, and commits once the early apply waits for it.
"""

import concurrent.futures
import contextlib

import pytest

from support.home import find_other_replica
from support.replicas import connect_to_server, execute_on_server, read_replicas
from support.sql import execute
from support.waiting import wait_for_result

ROW_COUNT = 1000
COUNT_WAITERS = "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'"


@pytest.mark.cluster(settings={"postgres.large_transaction_kb": 16})
@pytest.mark.parametrize("columns, change", [
    ("id int", "DELETE FROM tickets"),
    ("id int PRIMARY KEY", "DELETE FROM tickets"),
    ("id int PRIMARY KEY", "UPDATE tickets SET price = 0"),
    ("id int PRIMARY KEY, tax int GENERATED ALWAYS AS (price / 5) STORED", "UPDATE tickets SET price = 0")])
def test_every_row_is_changed(shared_cluster, columns, change):
    cluster = shared_cluster
    cluster.retry_transaction(f"CREATE TABLE tickets (price int, {columns})")
    cluster.retry_transaction(f"INSERT INTO tickets (price, id) SELECT 10, generate_series(1, {ROW_COUNT})")
    replica = find_other_replica(cluster)
    replica_id = f"replica-{replica}"
    assert cluster.retry_transaction("SELECT count(*) FROM tickets WHERE random() >= 0", replica=replica) == [(ROW_COUNT,)]
    with concurrent.futures.ThreadPoolExecutor(1) as executor, \
            contextlib.closing(connect_to_server(cluster, replica_id)) as server:
        execute(server, "SET TRANSACTION READ WRITE; SET session_replication_role = replica")
        execute(server, "UPDATE public.tickets SET price = price WHERE id = 1")
        commit = executor.submit(cluster.execute, f"BEGIN ISOLATION LEVEL READ COMMITTED; {change}; COMMIT")
        wait_for_result(lambda: execute_on_server(cluster, replica_id, COUNT_WAITERS)[0][0], "the early apply to wait")
        server.commit()
        commit.result()
    counts = read_replicas(cluster, "SELECT count(*) FROM tickets WHERE price = 10 AND random() >= 0")
    assert counts == {1: [(0,)], 2: [(0,)]}, f"unchanged rows by replica: {counts}"
