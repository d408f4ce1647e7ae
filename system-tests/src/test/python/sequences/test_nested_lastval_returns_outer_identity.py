"""In a function that an INSERT into orders calls, lastval() ignores the function's own INSERT."""

import pytest


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_nested_lastval_returns_outer_identity(cluster):
    cluster.retry_transaction("""
        CREATE TABLE holds (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
        CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY (START 100) PRIMARY KEY, hold_id int);
        CREATE FUNCTION create_hold() RETURNS int LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO holds DEFAULT VALUES; RETURN lastval(); END'""")
    actual = cluster.retry_transaction(
        "INSERT INTO orders (hold_id) VALUES (create_hold()) RETURNING hold_id")
    expected = cluster.retry_transaction("TABLE holds")
    assert actual == expected, f"lastval() is {actual}, expected {expected}"
