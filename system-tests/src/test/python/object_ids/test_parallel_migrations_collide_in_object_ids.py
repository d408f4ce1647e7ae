"""Concurrent slow migrations that create different tables abort each other.

Trigger: three sessions create tables at the same time, in transactions that are applied early.
Former cause: `propose_first_id` is the wall clock in milliseconds, and each statement takes several consecutive ids
  from it, so two early applies insert the same id into `assigned_ids`.
"""

import concurrent.futures

import pytest

from support.sql import execute, try_execute

SESSION_COUNT = 3
TABLE_COUNT = 12
LIST_IDS = "SELECT oid, relname FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY oid"


@pytest.mark.cluster(dispatchers=1, settings={"postgres.large_ddl_kb": 1024})
def test_parallel_migrations_collide_in_object_ids(cluster):
    with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
        cluster.wait_for_replica(1)
        cluster.wait_for_replica(2)
        # The first tables of a role have another collision: see apply_first_migrations_of_role_collide.py.
        cluster.retry_transaction("CREATE TABLE first_table (id serial PRIMARY KEY)")
        connections = [cluster.connect_with_retry() for _ in range(SESSION_COUNT)]
        for connection in connections:
            execute(connection, "BEGIN")
        for table_index in range(TABLE_COUNT):
            futures = []
            for session_index, connection in enumerate(connections):
                futures.append(executor.submit(
                    execute, connection,
                    f"CREATE TABLE s{session_index}_t{table_index} (id serial PRIMARY KEY, code text UNIQUE)"))
            for future in futures:
                future.result()
        sqlstates = list(executor.map(lambda connection: try_execute(connection, "COMMIT")[1], connections))
        first_ids, second_ids = (cluster.retry_transaction(LIST_IDS, replica=replica) for replica in (1, 2))
        assert not any(sqlstates) and first_ids == second_ids, (
            f"SQLSTATEs of the commits: {sqlstates}; equal ids on the replicas: {first_ids == second_ids}")
