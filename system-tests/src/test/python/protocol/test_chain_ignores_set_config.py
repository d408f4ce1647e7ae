"""AND CHAIN continues in read-write mode after `set_config` has made the transaction read-only.

Cause: the dispatcher follows the statements that change the access mode, and does not see the function.
"""

import pytest

from support.known_issues import known_issue
from support.sql import execute_all, try_execute

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1)


def insert_in_chained_transaction(cluster, mode_sql):
    cluster.execute("CREATE TABLE seats (id int)")
    connection = cluster.connect()
    execute_all(connection, "BEGIN", mode_sql, "COMMIT AND CHAIN")
    return try_execute(connection, "INSERT INTO seats VALUES (1)")[1]


@known_issue("the chained INSERT got None")
def test_chained_transaction_is_read_only(shared_cluster):
    sqlstate = insert_in_chained_transaction(shared_cluster, "SELECT set_config('transaction_read_only', 'on', true)")
    assert sqlstate == "25006", f"the chained INSERT got {sqlstate}"


def test_control_with_set_transaction(shared_cluster):
    assert insert_in_chained_transaction(shared_cluster, "SET TRANSACTION READ ONLY") == "25006"
