"""A setval after ALTER SEQUENCE outlives the rollback of their transaction.

On one server it changes only the new storage, which the rollback discards.
Trigger: after the values 1 to 10: BEGIN; ALTER SEQUENCE; setval to 1; ROLLBACK.
"""

import pytest

from support.sql import execute


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_setval_outlives_rolled_back_alter(cluster):
    cluster.retry_transaction("CREATE SEQUENCE numbers")
    connection = cluster.connect()
    execute(connection, "SELECT nextval('numbers') FROM generate_series(1, 10)")
    execute(connection, "BEGIN; ALTER SEQUENCE numbers MAXVALUE 100000")
    execute(connection, "SELECT setval('numbers', 1)")
    execute(connection, "ROLLBACK")
    [(number,)] = execute(connection, "SELECT nextval('numbers')")
    assert number > 10, f"the value after 1 to 10 is {number}"
