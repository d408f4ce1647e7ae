"""DDL of a session that is fixed to a stopped replica blocks the table's writers on the other replicas.

Trigger: a session with `lazyrep.replica = replica-3` sends ALTER TABLE while replica-3 is stopped.
Effect: the DDL never runs and gets 57P03, but an INSERT of another session waits for seconds. Cause (inferred): the DDL
  takes the table's fence before it has a replica, and holds it until the start timeout.
"""

import concurrent.futures
import time

import psycopg2
import pytest

from support.sql import execute

MAX_LATENCY_SECONDS = 3


def get_sqlstate(connection, sql):
    try:
        execute(connection, sql)
    except psycopg2.Error as error:
        return error.pgcode
    return "00000"


@pytest.mark.cluster(replicas=3, dispatchers=1)
def test_ddl_on_stopped_replica_blocks_writers(cluster):
    writer, fixed_session = cluster.connect(), cluster.connect(replica=3)
    execute(writer, "CREATE TABLE orders (id int)")
    execute(writer, "INSERT INTO orders (id) VALUES (1)")
    execute(fixed_session, "SELECT * FROM orders")
    cluster.run_command("cluster", "stop-node", "replica-3")
    sql = "ALTER TABLE orders ADD CHECK (id > 0)"
    max_latency, sqlstates = 0, set()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(get_sqlstate, fixed_session, sql)
        while not future.done():
            start_time = time.monotonic()
            sqlstates.add(get_sqlstate(writer, "INSERT INTO orders (id) VALUES (1)"))
            max_latency = max(max_latency, time.monotonic() - start_time)
    assert max_latency < MAX_LATENCY_SECONDS and sqlstates <= {"00000"}, (
        f"the fixed session got {future.result()}; the other session's INSERT took up to {max_latency:.1f} s, "
        f"with SQLSTATEs {sorted(sqlstates)}")
