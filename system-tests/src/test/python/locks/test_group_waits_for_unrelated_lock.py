"""One locked row delays the autocommit updates of all other rows that have the same statement shape.

Trigger: 24 clients increment one counter, so the dispatchers group such statements. A transaction locks that row and
  stays idle for 12 s.
Expected: the same statement for another row is not delayed.
Former cause: ContentionControl.joinGroup queues statements by their shape without literals. StatementQueue runs one
  StatementGroup at a time, and does not dissolve a group that waits for a row lock. The time in that queue also does
  not count toward lock_timeout.
"""

import time

from support.cluster import Cluster
from support.sql import StatementLoop, execute

HOLD_SECONDS = 12
INCREMENT = "UPDATE shows SET sold = sold + 1 WHERE id = {}"


def test_group_waits_for_unrelated_lock():
    with Cluster() as cluster:
        cluster.execute("CREATE TABLE shows (id int PRIMARY KEY, sold int)")
        cluster.execute("INSERT INTO shows SELECT id, 0 FROM generate_series(1, 5) id")
        holder = cluster.connect()
        hot_loops = [StatementLoop(cluster.connect(dispatcher=1 + index % 2), INCREMENT.format(1), 0)
                     for index in range(24)]
        other_loops = [StatementLoop(cluster.connect(dispatcher=1 + row_id % 2), INCREMENT.format(row_id))
                       for row_id in (2, 3, 4, 5)]
        time.sleep(5)
        execute(holder, "BEGIN ISOLATION LEVEL READ COMMITTED")
        execute(holder, "SELECT * FROM shows WHERE id = 1 FOR UPDATE")
        time.sleep(HOLD_SECONDS)
        execute(holder, "ROLLBACK")
        for loop in hot_loops:
            loop.stop_event.set()
        delays = [round(loop.stop(), 1) for loop in other_loops]
        assert max(delays) < HOLD_SECONDS / 2, (
            f"row 1 was locked for {HOLD_SECONDS} s, and the longest updates of rows 2 to 5 took {delays} s")
