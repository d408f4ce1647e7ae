"""A client that fills PostgreSQL's lock table makes the agent shut its server down.

Trigger: one transaction sets a savepoint before each INSERT and releases none, as pgjdbc does with autosave=always,
  until it gets 53200 after about 30,000 rows. Other clients update another table.
Expected: as on one server, statements that need a lock get 53200 meanwhile, and all sessions survive.
Former cause: WalTracker closes its connection after any error, and the applier fails after any error. The engine treats
  both as a failure of the replica, although 53200 is temporary and a client's transaction causes it.
"""

import glob
import time

from support.sql import StatementLoop, execute, find_error

ROW_COUNT = 36000
BATCH_SIZE = 100


def test_full_lock_table_restarts_replica(cluster):
    cluster.execute("CREATE TABLE imported (id int PRIMARY KEY); CREATE TABLE shows (id int PRIMARY KEY, sold int)")
    cluster.execute("INSERT INTO shows SELECT id, 0 FROM generate_series(0, 3) id")
    other_session, loader = cluster.connect(replica=1), cluster.connect(replica=1)
    execute(other_session, "CREATE TEMP TABLE cart AS SELECT 1 AS seat_id")
    writers = [
        StatementLoop(cluster.connect(dispatcher=2, replica=1 + row_id % 2),
                      f"UPDATE shows SET sold = sold + 1 WHERE id = {row_id}", 0.02)
        for row_id in range(4)]
    execute(loader, "BEGIN")
    for first_id in range(0, ROW_COUNT, BATCH_SIZE):
        loader_error = find_error(loader, ";".join(
            f"SAVEPOINT autosave; INSERT INTO imported VALUES ({row_id})"
            for row_id in range(first_id, first_id + BATCH_SIZE)))
        if loader_error:
            break
    time.sleep(10)
    find_error(loader, "ROLLBACK")
    for writer in writers:
        writer.stop()
    time.sleep(2)
    other_error = find_error(other_session, "SELECT * FROM cart")
    restart_count = sum(open(path, errors="replace").read().count("restarting the engine")
                        for path in glob.glob(f"{cluster.directory}/logs/replica-*.log"))
    assert other_error is None, (
        f"the loader got error {loader_error!r} after {first_id} rows; another session got error "
        f"{other_error!r} for its temporary table; engines restarted {restart_count} times")
