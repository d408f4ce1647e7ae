"""The embedded engine needs exponential time to plan nested subqueries.

Cause: H2 plans a subquery in FROM again for each enclosing query.
"""

import pytest

from support.known_issues import known_issue
from support.sql import execute, try_execute

pytestmark = pytest.mark.cluster(engine="embedded", replicas=1, dispatchers=1)


def run_nested_query(cluster, depth):
    cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
    connection = cluster.connect()
    execute(connection, "SET statement_timeout = '10s'")
    return try_execute(connection, "SELECT id FROM (" * depth + "SELECT id FROM seats" + ") nested" * depth)


@known_issue("the query got 57014")
def test_deep_query_is_planned(cluster):
    rows, sqlstate = run_nested_query(cluster, 30)
    assert rows == [(1,)], f"the query got {sqlstate}"


def test_control_with_shallow_query(cluster):
    assert run_nested_query(cluster, 3) == ([(1,)], None)
