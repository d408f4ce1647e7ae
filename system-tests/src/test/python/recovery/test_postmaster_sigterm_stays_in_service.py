"""After SIGTERM to its PostgreSQL server, a replica stays in service but can open no connection.

Trigger: `kill ENGINE_PID` for replica-1, or `pg_ctl stop -m smart`. replica-2 is healthy. 30 s later, 30 clients each
  lock a row of their own.
Expected: the agent restarts the server or leaves service, and the transactions commit.
Former cause: ServerMonitor probes only an open connection, and ReplicatedDatabase.getCloseFuture only notices a closed
  one.
"""

import collections
import concurrent.futures
import contextlib
import os
import signal
import time

import psycopg2
import pytest

from support.nodes import is_node_up
from support.sql import execute
from support.waiting import wait_until

CLIENT_COUNT = 30


def hold_seat(cluster, seat_id):
    """Returns "committed", or the error."""
    try:
        with contextlib.closing(cluster.connect()) as connection:
            execute(connection, "BEGIN")
            execute(connection, "SELECT * FROM seats WHERE id = %s FOR UPDATE", (seat_id,))
            time.sleep(4)
            execute(connection, "UPDATE seats SET holder = 1 WHERE id = %s", (seat_id,))
            execute(connection, "COMMIT")
        return "committed"
    except psycopg2.Error as error:
        return f"{error.pgcode} {str(error).strip().splitlines()[0]}"


@pytest.mark.cluster(dispatchers=1, settings={"postgres.shared_buffers_mb": 64})
def test_postmaster_sigterm_stays_in_service(cluster):
    cluster.execute("CREATE TABLE seats (id int PRIMARY KEY, holder int)")
    cluster.execute(f"INSERT INTO seats SELECT generate_series(0, {CLIENT_COUNT})")
    engine_process_id = cluster.get_node("replica-1")["engine_pid"]
    os.kill(engine_process_id, signal.SIGTERM)
    time.sleep(30)
    wait_until(lambda: is_node_up(cluster, "replica-1"), 40)

    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        outcomes = collections.Counter(executor.map(lambda seat_id: hold_seat(cluster, seat_id),
                                                    range(CLIENT_COUNT)))
    node = cluster.get_node("replica-1")
    is_old_server_in_service = node["state"] == "up" and node["engine_pid"] == engine_process_id
    has_shutdown_error = any("shutting down" in outcome for outcome in outcomes)
    assert not (is_old_server_in_service or has_shutdown_error), (
        f"outcomes={dict(outcomes)}, is_old_server_in_service={is_old_server_in_service}")
