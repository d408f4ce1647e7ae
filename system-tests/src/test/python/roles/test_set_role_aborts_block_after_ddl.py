"""A block that has only run SET LOCAL ROLE gets 40001 after unrelated DDL.

Trigger: `BEGIN`, `SET LOCAL ROLE fan`, another session's `CREATE FUNCTION`, and then the block's first query.
Effect: that query gets 40001, although the block has no snapshot and no role has changed.
Cause: `TransactionHistory.mayAssignRole` prevents the replay after a schema change that affects no role.
"""

import contextlib

import pytest

from support.known_issues import known_issue
from support.sql import execute_all, try_execute

pytestmark = pytest.mark.cluster(replicas=2, dispatchers=1)


def check_first_query(cluster, setting):
    cluster.retry_transaction("CREATE ROLE fan; GRANT fan TO lazyrep")
    with contextlib.closing(cluster.connect()) as connection:
        execute_all(connection, "BEGIN", setting)
        cluster.retry_transaction("CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 1'")
        sqlstate = try_execute(connection, "SELECT current_user")[1]
    assert sqlstate is None, f"the first query gets {sqlstate}"


@known_issue("the first query gets 40001")
def test_first_query_succeeds(cluster):
    check_first_query(cluster, "SET LOCAL ROLE fan")


def test_control_with_custom_parameter(cluster):
    check_first_query(cluster, "SET LOCAL app.role = 'fan'")
