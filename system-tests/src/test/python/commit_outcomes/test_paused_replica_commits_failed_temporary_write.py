"""A write to a temporary table gets 57P03 because its replica is paused, and commits anyway.

Trigger: the replicas' agents are paused for 6 s while sessions increment a value in their temporary tables in
  autocommit mode.
Expected: success with the increment, an error without it, or the end of the session with 57P02.
Former cause: such a transaction commits on the replica without a verdict (TransactionFinisher.keepLocalState), but
  BatchExecution fails a batch in the state Starting with NO_FRESH_REPLICA at the start timeout, without the replica's
  result. Its Abort arrives after the local commit.
"""

import concurrent.futures
import threading
import time

import pytest

from support.processes import pause_processes
from support.wire import WireConnection

SESSION_COUNT = 16
MAX_ROUND_COUNT = 6


def increment_until_error(connection, stop_event):
    """Returns the number of acknowledged increments, and the SQLSTATE of the first error or None."""
    success_count = 0
    while not stop_event.is_set():
        reply = connection.run_query("UPDATE totals SET amount = amount + 1")
        if reply.sql_state or reply.is_closed:
            return success_count, reply.sql_state
        success_count += 1
    return success_count, None


def run_round(port, process_ids):
    """Returns (SQLSTATE, acknowledged count, stored amount) for each session whose amount is wrong."""
    connections, stop_event = [WireConnection(port) for _ in range(SESSION_COUNT)], threading.Event()
    for connection in connections:
        reply = connection.run_query("CREATE TEMP TABLE totals AS SELECT 0 AS amount")
        assert reply.sql_state is None, reply
    with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
        futures = [executor.submit(increment_until_error, connection, stop_event) for connection in connections]
        time.sleep(1)
        with pause_processes(process_ids):
            stop_event.set()
            time.sleep(6)
    time.sleep(1)
    wrong_results = []
    for connection, future in zip(connections, futures):
        success_count, sql_state = future.result()
        rows = connection.run_query("SELECT amount FROM totals").rows
        if rows and sql_state != "08007" and int(rows[0][0]) != success_count:
            wrong_results.append((sql_state, success_count, int(rows[0][0])))
        connection.close()
    return wrong_results


@pytest.mark.cluster(dispatchers=1)
def test_paused_replica_commits_failed_temporary_write(cluster):
    process_ids = [node["pid"] for node in cluster.get_status()["nodes"] if node["role"] == "replica"]
    for _ in range(MAX_ROUND_COUNT):
        for replica in (1, 2):
            cluster.wait_for_replica(replica)
        if wrong_results := run_round(cluster.port, process_ids):
            pytest.fail(f"(SQLSTATE, acknowledged increments, stored amount) by session: {wrong_results}")
