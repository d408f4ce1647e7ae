"""A routine cannot execute a statement that its session has prepared with SQL PREPARE.

Trigger: `PREPARE expected_seats AS ...`, and then a function that runs `EXECUTE 'EXECUTE expected_seats'`. pgTAP's
`results_eq`, `lives_ok` and `throws_ok` take the names of prepared statements in this way.

Effect: 42601 from RETURN QUERY, or 26000 from a plain EXECUTE. It works on one server, and if the same transaction has first
executed the statement directly.

Cause: SqlPreparedStatements.writeDefinition defines a statement in the backend only for a top-level statement that names it.
"""

import contextlib

import pytest

from support.known_issues import known_issue
from support.sql import execute_all, try_execute

FUNCTION = """
    CREATE FUNCTION run_prepared(statement_name text) RETURNS SETOF int LANGUAGE plpgsql
    AS $$ BEGIN RETURN QUERY EXECUTE 'EXECUTE ' || statement_name; END $$"""


def call_function(cluster, *earlier_statements):
    cluster.retry_transaction(FUNCTION)
    with contextlib.closing(cluster.connect()) as connection:
        execute_all(connection, "PREPARE expected_seats AS SELECT 7", "BEGIN", *earlier_statements)
        return try_execute(connection, "SELECT run_prepared('expected_seats')")


@known_issue("the routine does not find the session's prepared statement")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_routine_executes_prepared_statement(shared_cluster):
    outcome = call_function(shared_cluster)
    assert outcome == ([(7,)], None), f"the routine does not find the session's prepared statement: {outcome}"


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_control_routine_executes_it_after_direct_execution(shared_cluster):
    assert call_function(shared_cluster, "EXECUTE expected_seats") == ([(7,)], None)
