"""DDL on an unrelated table aborts a running statement that calls a user function.

Trigger: at snapshot isolation, a first statement without an analysis runs. Meanwhile confined DDL locks a table whose
  unqualified name equals any identifier of the statement: a table in another schema, or one named like a column.
Expected: it runs once and succeeds, as on one server.
Former cause: SnapshotCheck compared the names of the locked tables with the statement's words, and not with its locks.
"""

import concurrent.futures
import contextlib

import pytest

from support.sql import execute, try_execute
from support.waiting import wait_for_result

SCHEMA = """
DROP SCHEMA IF EXISTS tenant_a, tenant_b CASCADE; CREATE SCHEMA tenant_a; CREATE SCHEMA tenant_b;
CREATE TABLE tenant_a.seats (price int); INSERT INTO tenant_a.seats VALUES (1); CREATE SEQUENCE tenant_a.runs;
CREATE TABLE tenant_b.seats (id int); CREATE TABLE tenant_b.price (id int); CREATE TABLE tenant_b.fans (id int);
CREATE FUNCTION tenant_a.add_fee(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(4); RETURN $1 + 1; END'"""
QUERY = "SELECT tenant_a.add_fee(price), nextval('tenant_a.runs') FROM tenant_a.seats"
LIST_SLEEPERS = "SELECT pid FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'SELECT tenant_a.add_fee%'"
pytestmark = pytest.mark.cluster(dispatchers=1)


def run_beside_migration(cluster, table):
    cluster.retry_transaction(SCHEMA)
    with concurrent.futures.ThreadPoolExecutor(1) as executor, contextlib.closing(cluster.connect()) as reader:
        execute(reader, "SELECT FROM tenant_a.seats")
        result = executor.submit(try_execute, reader, QUERY)
        wait_for_result(lambda: cluster.execute(LIST_SLEEPERS), "the start of the statement")
        cluster.execute(f"ALTER TABLE tenant_b.{table} ADD note text")
        return result.result()


def test_statement_runs_once_beside_ddl_in_other_schema(cluster):
    """The second column counts the executions. `fans` is the control."""
    results = {table: run_beside_migration(cluster, table) for table in ("seats", "price", "fans")}
    assert results == dict.fromkeys(results, ([(2, 1)], None)), f"DDL on an unrelated table repeated the statement: {results}"
