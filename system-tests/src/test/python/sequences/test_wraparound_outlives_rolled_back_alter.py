"""A wraparound after ALTER SEQUENCE outlives the rollback of their transaction.

On one server it changes only the new storage, which the rollback discards.
Trigger: after the values 1 to 10: BEGIN; ALTER SEQUENCE ... MAXVALUE 10 CYCLE; nextval; ROLLBACK.
"""

import pytest

from support.sql import execute


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_wraparound_outlives_rolled_back_alter(cluster):
    cluster.retry_transaction("CREATE SEQUENCE numbers")
    connection = cluster.connect()
    execute(connection, "SELECT nextval('numbers') FROM generate_series(1, 10)")
    execute(connection, "BEGIN; ALTER SEQUENCE numbers MAXVALUE 10 CYCLE")
    execute(connection, "SELECT nextval('numbers')")
    execute(connection, "ROLLBACK")
    [(number,)] = execute(connection, "SELECT nextval('numbers')")
    assert number > 10, f"the value after 1 to 10 is {number}"
