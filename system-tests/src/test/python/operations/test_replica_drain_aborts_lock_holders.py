"""A graceful stop of the home replica voids its row locks at once, and aborts their holders.

Trigger: SIGTERM for the replica that runs the transactions with row locks, as in each rolling restart.
Expected: both open transactions commit, because they end long before the drain timeout (30 s here), and the second
  writer waits for the lock.
Former cause: `ReplicaAgent.createHeartbeat` reports a draining replica as `isServing = false`, and
  `HomeTracker.hasFailed` (dispatcher, routing/HomeTracker.java) takes that for a failure. The next claim moves the home
  while the transactions on the old one still hold their locks.
"""

import os
import signal
import threading
import time

import psycopg2

from support.cluster import Cluster
from support.sql import execute

BEGIN_READ_COMMITTED = "BEGIN ISOLATION LEVEL READ COMMITTED"
DRAIN_TIMEOUT_SECONDS = 30


def run_statements(connection, statements):
    """Returns the first error as text, or None. An error ends the transaction."""
    try:
        for statement in statements:
            execute(connection, statement)
    except psycopg2.Error as error:
        connection.close()
        return f"{error.pgcode} {str(error).splitlines()[0]}"
    return None


def test_replica_drain_aborts_lock_holders():
    settings = {"node.drain_timeout_ms": DRAIN_TIMEOUT_SECONDS * 1000}
    with Cluster(dispatchers=1, settings=settings) as cluster:
        cluster.execute("CREATE TABLE seats (id int PRIMARY KEY, price int);"
                        "CREATE TABLE orders (id serial PRIMARY KEY);"
                        "INSERT INTO seats SELECT id, 10 FROM generate_series(1, 3) id")
        time.sleep(3)
        sole_writer = cluster.connect()
        lock_holder = cluster.connect(application_name="lock_holder")
        second_writer = cluster.connect()
        for connection, begin, seat_id in ((sole_writer, "BEGIN", 1), (lock_holder, BEGIN_READ_COMMITTED, 3)):
            execute(connection, begin)
            execute(connection, "SELECT * FROM seats WHERE id = %s FOR UPDATE", (seat_id,))
            execute(connection, "INSERT INTO orders DEFAULT VALUES RETURNING id")
        [(home_id,)] = cluster.execute(
            "SELECT replica FROM lazyrep_internal.sessions WHERE application_name = 'lock_holder'")
        home_pid = cluster.get_node(home_id)["pid"]
        os.kill(home_pid, signal.SIGTERM)
        start_time = time.monotonic()
        time.sleep(0.5)
        thread = threading.Thread(target=run_statements, daemon=True, args=(
            second_writer, [BEGIN_READ_COMMITTED, "UPDATE seats SET price = price + 1 WHERE id = 3", "COMMIT"]))
        thread.start()
        thread.join(1.5)
        problems = []
        if not thread.is_alive() and not second_writer.closed:
            problems.append("another session committed an update of the locked row")
        for name, connection, statement in (
                ("the transaction without a competitor", sole_writer, "SELECT * FROM seats WHERE id = 2 FOR UPDATE"),
                ("the lock holder at READ COMMITTED", lock_holder, "UPDATE seats SET price = 20 WHERE id = 3")):
            error = run_statements(connection, [statement, "COMMIT"])
            elapsed_seconds = time.monotonic() - start_time
            if error and elapsed_seconds < DRAIN_TIMEOUT_SECONDS:
                problems.append(f"{name} got '{error}' after {elapsed_seconds:.1f} s")
        assert not problems, "; ".join(problems) or "both open transactions committed, and the second writer waited"
