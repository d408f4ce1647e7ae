"""A cancel request that arrives during a barrier ends the whole transaction, although it has a savepoint.

Trigger: each statement at READ COMMITTED waits for a barrier. The test pauses the certifier to prolong it.

Cause: BatchExecution.fail ends the transaction for an error that its backend has not seen.
"""

import concurrent.futures
import contextlib
import time

import pytest

from support.known_issues import known_issue
from support.nodes import get_process_id
from support.processes import pause_processes
from support.sql import execute_all, try_execute, try_execute_all

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1)


def recover_from_cancellation(cluster, paused_node_ids):
    cluster.retry_transaction("CREATE TABLE seats (id int)")
    with contextlib.closing(cluster.connect()) as connection, concurrent.futures.ThreadPoolExecutor() as executor:
        execute_all(connection, "BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT FROM seats", "SAVEPOINT step")
        with pause_processes([get_process_id(cluster, node_id) for node_id in paused_node_ids]):
            statement = executor.submit(try_execute, connection, "SELECT pg_sleep(60), (SELECT count(*) FROM seats)")
            time.sleep(0.3)
            while not concurrent.futures.wait([statement], 0).done:
                connection.cancel()
                concurrent.futures.wait([statement], 1)
        assert statement.result()[1] == "57014"
        return try_execute_all(connection, "ROLLBACK TO step", "SELECT FROM seats", "COMMIT")


@known_issue("the recovery got [0-9]")
def test_savepoint_survives_cancellation(cluster):
    sqlstate = recover_from_cancellation(cluster, ["certifier-1"])
    assert sqlstate is None, f"the recovery got {sqlstate}"


def test_control_without_pause(cluster):
    assert recover_from_cancellation(cluster, []) is None
