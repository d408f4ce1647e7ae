"""On the embedded engine, `currval` and `lastval` in RETURNING give the last row's value for every row.

Trigger: an INSERT of several rows into a table with a `serial` column, with `RETURNING currval(...)` or `RETURNING
lastval()`.

Effect: each row reports the id of the last one, so the client takes three rows for the same order. PostgreSQL reports each
row's own id.

Cause: DmlPlan.execute (engine-h2) runs RETURNING as a second statement, after all rows have drawn their values. The refusal
of `currval` in a write covers only a call that precedes a draw.
"""

import pytest

from support.cluster import Cluster
from support.imports import Source
from support.known_issues import known_issue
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


@known_issue(r"the result is \(\[\('A', 3\)")
@pytest.mark.parametrize("call", ["currval('orders_id_seq')", "lastval()"])
def test_returning_reads_draw_of_its_row(connections, call):
    compare_with_one_server(connections, f"INSERT INTO orders (fan) VALUES ('A'), ('B'), ('C') RETURNING fan, {call}")


def test_control_one_row(connections):
    compare_with_one_server(connections, "INSERT INTO orders (fan) VALUES ('A') RETURNING fan, lastval()")
