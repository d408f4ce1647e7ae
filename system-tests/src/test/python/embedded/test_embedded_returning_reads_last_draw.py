"""On the embedded engine, RETURNING reads the session's state as of each row, or is refused.

Trigger: an INSERT of several rows into a table with a `serial` column, with `RETURNING currval(...)` or `RETURNING
lastval()`.
"""

import pytest

from support.cluster import Cluster
from support.imports import Source
from support.sql import execute, try_execute

SCHEMA = "DROP TABLE IF EXISTS orders; CREATE TABLE orders (id serial PRIMARY KEY, fan text)"


@pytest.fixture(scope="module")
def connections():
    with Cluster(engine="embedded", replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        yield cluster.connect(), source.connect()


def compare_with_one_server(connections, sql):
    for connection in connections:
        execute(connection, SCHEMA)
    actual, expected = (try_execute(connection, sql) for connection in connections)
    assert actual in (expected, (None, "0A000")), f"the result is {actual}, and on one server {expected}"


@pytest.mark.parametrize("call", ["currval('orders_id_seq')", "lastval()"])
def test_returning_reads_draw_of_its_row(connections, call):
    compare_with_one_server(connections, f"INSERT INTO orders (fan) VALUES ('A'), ('B'), ('C') RETURNING fan, {call}")


def test_returning_reads_setting_of_its_row(connections):
    compare_with_one_server(connections, """INSERT INTO orders (fan)
        VALUES (set_config('app.fan', 'A', true)), (set_config('app.fan', 'B', true)) RETURNING current_setting('app.fan')""")


def test_control_one_row(connections):
    execute(connections[0], SCHEMA)
    assert execute(connections[0], "INSERT INTO orders (fan) VALUES ('A') RETURNING fan, lastval()") == [("A", 1)]
