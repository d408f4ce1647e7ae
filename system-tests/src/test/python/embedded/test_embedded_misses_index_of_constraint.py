"""On the embedded engine, the index of a primary key or a unique constraint has no name.

Trigger: a migration names such an index, as in `to_regclass('seats_code_key')`, `DROP INDEX IF EXISTS` or `CREATE INDEX IF
NOT EXISTS`.

Effect: `to_regclass` returns null. `DROP INDEX IF EXISTS` succeeds and leaves the constraint, where PostgreSQL gives 2BP01.
`CREATE UNIQUE INDEX IF NOT EXISTS` builds a second index, which then rejects rows that PostgreSQL accepts.

Cause: NameScope and SchemaEdit (engine-h2) look the name up with H2's `Schema.findIndex`, and H2 does not name the index of a
constraint after that constraint.
"""

import pytest

from support.cluster import Cluster
from support.imports import Source
from support.known_issues import known_issue
from support.sql import execute, try_execute

SCHEMA = """DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int PRIMARY KEY, code text UNIQUE, holder text);
    CREATE UNIQUE INDEX seats_plain_key ON seats (id, code)"""
MIGRATIONS = {
    "to_regclass": ["SELECT to_regclass('{name}') IS NULL"],
    "drop": ["DROP INDEX IF EXISTS {name}"],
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
        if actual == (None, "0A000"):
            return
        assert actual == expected, f"{sql} gives {actual}, and on one server {expected}"


@known_issue(".* gives .*, and on one server")
@pytest.mark.parametrize("migration", MIGRATIONS)
def test_index_of_constraint_has_its_name(connections, migration):
    compare_with_one_server(connections, MIGRATIONS[migration], "seats_code_key")


def test_control_plain_index(connections):
    for statements in MIGRATIONS.values():
        compare_with_one_server(connections, statements, "seats_plain_key")
