"""A routine cannot have the clause `SET role`.

Trigger: `CREATE FUNCTION ... SET role = tenant`, or the same clause in ALTER FUNCTION. It runs a routine with fewer
privileges.

Effect: 0A000, "the schema change cannot be repeated on other replicas: 42501: cannot set parameter "role" within
security-definer function". The manual lists no such refusal. One PostgreSQL server creates the routine, which then runs as
that role.

Cause: `run_as` in apply.sql repeats DDL inside a SECURITY DEFINER runner, where the server refuses to validate the clause.
"""

import pytest

from support.cluster import Cluster
from support.imports import Source
from support.known_issues import known_issue
from support.sql import execute, try_execute

CREATE_FUNCTION = "CREATE OR REPLACE FUNCTION get_role() RETURNS text LANGUAGE sql {clause} AS 'SELECT current_user'"


@pytest.fixture(scope="module")
def connections():
    with Cluster(dispatchers=1) as cluster, Source(cluster) as source:
        opened = cluster.connect(), source.connect()
        for connection in opened:
            execute(connection, "CREATE ROLE tenant ROLE CURRENT_USER")
        yield opened


def compare_with_one_server(connections, clause):
    actual, expected = (try_execute(connection, CREATE_FUNCTION.format(clause=clause)) for connection in connections)
    assert actual == expected, f"CREATE FUNCTION gives {actual}, and on one server {expected}"


@known_issue(r"CREATE FUNCTION gives \(None, '0A000'\)")
def test_routine_can_set_role(connections):
    compare_with_one_server(connections, "SET role = tenant")


def test_control_routine_sets_search_path(connections):
    compare_with_one_server(connections, "SET search_path = public")
