"""On the embedded engine, the index of a key constraint has the name of that constraint.

Trigger: a migration names such an index, as in `to_regclass('seats_code_key')`, `DROP INDEX IF EXISTS` or `CREATE INDEX IF
NOT EXISTS`.
"""

import pytest

from support.cluster import Cluster
from support.imports import Source
from support.sql import execute, try_execute

SCHEMA = """DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int PRIMARY KEY, code text UNIQUE, holder text);
    CREATE UNIQUE INDEX seats_plain_key ON seats (id, code)"""
MIGRATIONS = {
    "to_regclass": ["SELECT to_regclass('{name}') IS NULL"],
    "drop": ["DROP INDEX IF EXISTS {name}"],
    "duplicate": ["CREATE INDEX {name} ON seats (holder)"],
    "table": ["CREATE TABLE {name} (id int)"],
    "create": ["CREATE UNIQUE INDEX IF NOT EXISTS {name} ON seats (holder)",
               "INSERT INTO seats VALUES (1, 'a', 'A'), (2, 'b', 'A')"],
}


@pytest.fixture(scope="module")
def connections():
    with Cluster(engine="embedded", replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        yield cluster.connect(), source.connect()


def compare_with_one_server(connections, statements, index_name):
    for connection in connections:
        execute(connection, SCHEMA)
    for statement in statements:
        sql = statement.format(name=index_name)
        actual, expected = (try_execute(connection, sql) for connection in connections)
        assert actual == expected, f"{sql} gives {actual}, and on one server {expected}"


@pytest.mark.parametrize("index_name", ["seats_code_key", "seats_pkey"])
@pytest.mark.parametrize("migration", MIGRATIONS)
def test_index_of_constraint_has_its_name(connections, migration, index_name):
    compare_with_one_server(connections, MIGRATIONS[migration], index_name)


def test_control_plain_index(connections):
    for migration in "to_regclass", "drop", "create":
        compare_with_one_server(connections, MIGRATIONS[migration], "seats_plain_key")
