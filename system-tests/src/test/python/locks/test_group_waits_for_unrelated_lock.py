"""One locked row must not delay the autocommit updates of other rows that have the same statement shape.

Trigger: 24 clients increment one counter, so the dispatchers group such statements. A transaction locks that row and
  stays idle.
Expected: the same statement for another row commits while that lock is held.
Former cause: ContentionControl.joinGroup queues statements by their shape without literals. StatementQueue runs one
  StatementGroup at a time, and did not dissolve a group that waited for a row lock.
"""

import concurrent.futures
import contextlib

from support.lock_release import LIST_WAITERS_SQL
from support.nodes import get_metric
from support.sql import StatementLoop, execute, retry_transaction
from support.waiting import CONDITION_TIMEOUT_SECONDS, wait_for_result

INCREMENT = "UPDATE shows SET sold = sold + 1 WHERE id = {}"
OTHER_ROW_IDS = (2, 3, 4, 5)
INCREMENT_COUNT = 10


def increment_repeatedly(connection, row_id):
    for _ in range(INCREMENT_COUNT):
        execute(connection, INCREMENT.format(row_id))


def test_group_waits_for_unrelated_lock(cluster):
    cluster.retry_transaction("CREATE TABLE shows (id int PRIMARY KEY, sold int)")
    cluster.retry_transaction("INSERT INTO shows SELECT id, 0 FROM generate_series(1, 5) id")
    holder = cluster.connect()
    writers = {row_id: cluster.connect(dispatcher=1 + row_id % 2) for row_id in OTHER_ROW_IDS}
    hot_loops = [StatementLoop(cluster.connect(dispatcher=1 + index % 2), INCREMENT.format(1), 0) for index in range(24)]
    try:
        wait_for_result(lambda: all(get_metric(cluster, f"dispatcher-{number}", "dispatcher_groups_total") > 0
                                    for number in (1, 2)), "a group on each dispatcher")
        with concurrent.futures.ThreadPoolExecutor() as executor, contextlib.closing(holder):
            retry_transaction(holder, "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT * FROM shows WHERE id = 1 FOR UPDATE")
            wait_for_result(lambda: cluster.retry_transaction(LIST_WAITERS_SQL), "a waiter for row 1")
            futures = {row_id: executor.submit(increment_repeatedly, writer, row_id) for row_id, writer in writers.items()}
            concurrent.futures.wait(futures.values(), CONDITION_TIMEOUT_SECONDS)
            waiting_row_ids = [row_id for row_id, future in futures.items() if not future.done()]
            # It fails if the lock has not lasted until now.
            execute(holder, "COMMIT")
    finally:
        for loop in hot_loops:
            loop.stop_event.set()
    assert not waiting_row_ids, f"the updates of rows {waiting_row_ids} have waited for the lock of row 1"
    assert cluster.retry_transaction("SELECT sold FROM shows WHERE id > 1") == [(INCREMENT_COUNT,)] * len(OTHER_ROW_IDS)
