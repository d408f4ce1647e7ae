"""A block that has only set a custom parameter named `app.role` continues after unrelated DDL.

Trigger: `BEGIN; SET LOCAL app.role = 'fan'`, as applications with row-level security send it. Another session runs `CREATE
FUNCTION`. The block, which has no snapshot yet, then runs a SELECT.
"""

import contextlib

import pytest

from support.sql import execute, try_execute


def check_first_query(cluster, parameter_name):
    cluster.retry_transaction("CREATE TABLE seats AS SELECT 1 AS id")
    with contextlib.closing(cluster.connect()) as connection:
        execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ")
        execute(connection, f"SET LOCAL {parameter_name} = 'fan'")
        cluster.retry_transaction("CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 1'")
        rows, sqlstate = try_execute(connection, "SELECT id FROM seats")
    assert rows == [(1,)], f"the first query after SET LOCAL {parameter_name} gets {sqlstate}"


@pytest.mark.cluster(dispatchers=1)
def test_first_query_succeeds(cluster):
    check_first_query(cluster, "app.role")


@pytest.mark.cluster(dispatchers=1)
def test_control_with_other_name(cluster):
    check_first_query(cluster, "app.kind")
