"""A session with a held cursor or a temporary table gets 40001 and ends if it needs a home that is in use on another replica.

Cause: that state pins the session to its replica, and a home with an open transaction does not hand over.
"""

import contextlib

import pytest

from support.home import find_other_replica
from support.known_issues import known_issue
from support.sql import execute, execute_all, find_error

pytestmark = pytest.mark.cluster(dispatchers=1)


def lock_row_beside_holder(cluster, first_sql):
    cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1), (2)")
    replica_id = f"replica-{find_other_replica(cluster)}"
    with contextlib.closing(cluster.connect()) as holder, contextlib.closing(cluster.connect()) as session:
        execute_all(session, f"SET lazyrep.replica = '{replica_id}'", first_sql, "RESET lazyrep.replica")
        execute(holder, "BEGIN; SELECT FROM seats WHERE id = 1 FOR UPDATE")
        return find_error(session, "SELECT FROM seats WHERE id = 2 FOR UPDATE")


@known_issue("the lock got 40001 .*the loss of the session's state")
def test_session_can_lock_row(cluster):
    error = lock_row_beside_holder(cluster, "DECLARE basket CURSOR WITH HOLD FOR SELECT random()")
    assert error is None, f"the lock got {error}"


def test_control_without_cursor(cluster):
    assert lock_row_beside_holder(cluster, "SELECT random()") is None
