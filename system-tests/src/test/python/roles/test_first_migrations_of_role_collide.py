"""Concurrent slow migrations of a role that owns no table yet get 40001, although they create different tables.

Trigger: three sessions each create tables in a transaction that is applied early, and commit together.
Former cause: each early apply creates the same function of the role in lazyrep_private, and leaves it uncommitted.
"""

import concurrent.futures

import pytest

from support.sql import execute, try_execute

SESSION_COUNT = 3
TABLE_COUNT = 12


@pytest.mark.cluster(dispatchers=1, settings={"postgres.large_ddl_kb": 1024})
def test_first_migrations_of_role_collide(cluster):
    cluster.wait_for_replica(1)
    cluster.wait_for_replica(2)
    connections = [cluster.connect_with_retry() for _ in range(SESSION_COUNT)]
    for session_index, connection in enumerate(connections):
        for sql in ["BEGIN"] + [f"CREATE TABLE s{session_index}_t{index} (id serial PRIMARY KEY, code text UNIQUE)"
                                for index in range(TABLE_COUNT)]:
            execute(connection, sql)
    with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
        sqlstates = list(executor.map(lambda connection: try_execute(connection, "COMMIT")[1], connections))
    assert not any(sqlstates), f"SQLSTATEs of the commits: {sqlstates}"
