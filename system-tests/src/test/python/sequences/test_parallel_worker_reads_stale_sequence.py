"""Dynamic SQL in a parallel worker reads a stale `last_value`.

Trigger: a PARALLEL SAFE routine reads a sequence whose name comes from a table, in a parallel worker, after another replica's
  transaction has drawn from it and rolled back. The test forces the worker with a planner setting.
Expected: 0A000, as without a worker. A sequence that the statement names has its current value, and a table can be read.
Former cause: check_sequence_reads looks only at the locks and scan counters of the leader's backend.
"""

import contextlib

import pytest

from support.known_issues import known_issue
from support.sql import execute, execute_all, try_execute

SCHEMA = """
    CREATE SEQUENCE order_ids; CREATE TABLE positions AS SELECT 7::bigint AS value;
    CREATE TABLE sources (id int, name text); INSERT INTO sources VALUES (1, 'order_ids'), (2, 'positions');
    CREATE FUNCTION read_position(name text) RETURNS bigint LANGUAGE plpgsql STABLE PARALLEL SAFE
    AS $$ DECLARE result bigint; BEGIN EXECUTE 'SELECT * FROM ' || name INTO result; RETURN result; END $$"""
EXPECTED_OUTCOMES = {
    "SELECT read_position(name) FROM sources WHERE id = 1": (None, "0A000"),
    "SELECT read_position(name) FROM sources WHERE id = 2": ([(7,)], None),
    "SELECT read_position('order_ids') FROM sources WHERE id = 1": ([(100,)], None),
}


def check_reads(cluster, parallel_mode):
    cluster.retry_transaction(SCHEMA)
    with contextlib.closing(cluster.connect(replica=1)) as reader, contextlib.closing(cluster.connect(replica=2)) as writer:
        name = "force_parallel_mode" if reader.server_version < 160000 else "debug_parallel_query"
        execute(reader, f"SET {name} = {parallel_mode}")
        execute_all(writer, "BEGIN; SELECT nextval('order_ids') FROM generate_series(1, 100)", "ROLLBACK")
        outcomes = [try_execute(reader, sql) for sql in EXPECTED_OUTCOMES]
        assert outcomes == list(EXPECTED_OUTCOMES.values()), f"outcomes: {outcomes}"


@pytest.mark.cluster(dispatchers=1)
@pytest.mark.parametrize("parallel_mode", ["on", "off"])
def test_routine_reads_no_stale_value(shared_cluster, parallel_mode):
    check_reads(shared_cluster, parallel_mode)


@known_issue(r"outcomes: \[\(\[\(1,\)\], None\), ")
@pytest.mark.cluster(dispatchers=1)
def test_worker_in_regression_test_mode_reads_no_stale_value(shared_cluster):
    """In that mode, the server omits the context line by which NestedStatementTrace recognizes a worker."""
    check_reads(shared_cluster, "regress")
