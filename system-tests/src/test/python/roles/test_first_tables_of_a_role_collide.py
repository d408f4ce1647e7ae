"""Concurrent CREATE TABLE AS statements of a role that owns no table yet fail with 23505.

Former cause: each of them creates the role's scan function (scan.sql), and so does the applier, which commits it.
"""

import concurrent.futures

import psycopg2.errors
import pytest

from support.sql import retry_transaction

ROLE_COUNT = 6
SESSION_COUNT = 8


def count_errors(connection, role, table):
    try:
        retry_transaction(connection, f"SET ROLE {role}")
        retry_transaction(connection, f"CREATE TABLE {table} AS SELECT generate_series(1, 60000) AS id")
        return 0
    except psycopg2.errors.UniqueViolation:
        return 1


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_first_tables_of_a_role_collide(cluster):
    with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
        connections = [cluster.connect() for _ in range(SESSION_COUNT)]
        error_count = 0
        for role in (f"tenant_{index}" for index in range(ROLE_COUNT)):
            cluster.retry_transaction(
                f"CREATE ROLE {role}; GRANT {role} TO lazyrep; GRANT CREATE ON SCHEMA public TO {role}")
            futures = [executor.submit(count_errors, connection, role, f"{role}_{index}")
                       for index, connection in enumerate(connections)]
            error_count += sum(future.result() for future in futures)
    assert error_count == 0, f"{error_count} of {ROLE_COUNT * SESSION_COUNT} statements got 23505"
