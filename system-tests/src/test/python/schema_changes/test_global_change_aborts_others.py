"""A global schema change conflicts with transactions that it does not affect, which one server would commit."""

import contextlib

import pytest

from support.known_issues import known_issue
from support.sql import StatementLoop, execute, try_execute

CREATE_FUNCTION = "CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1'"

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1)


@known_issue("SQLSTATE of the writer: 40001")
def test_global_change_aborts_writer_of_checked_domain(cluster):
    """Cause: the change could have altered the check, and a replica would then reject the row."""
    cluster.retry_transaction("CREATE DOMAIN price AS int CHECK (VALUE > 0); CREATE TABLE sales (id int PRIMARY KEY, paid price)")
    with contextlib.closing(cluster.connect()) as writer:
        execute(writer, "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO sales VALUES (1, 5)")
        cluster.execute(CREATE_FUNCTION)
        sqlstate = try_execute(writer, "COMMIT")[1]
        assert sqlstate is None, f"SQLSTATE of the writer: {sqlstate}"


@known_issue("SQLSTATE of the global change: 40001", race="a slow stream can miss one attempt")
def test_slow_global_change_loses_to_stream_of_ddl(cluster):
    """Cause: it conflicts with each concurrent schema change, and delays them for at most 3 s."""
    cluster.retry_transaction("CREATE TABLE notes (id int PRIMARY KEY)")
    with contextlib.closing(cluster.connect()) as streamer, contextlib.closing(cluster.connect()) as migrator:
        stream = StatementLoop(streamer, "CREATE TABLE scratch (id int); DROP TABLE scratch; COMMENT ON TABLE notes IS 'new'")
        sqlstate = try_execute(migrator, f"{CREATE_FUNCTION}; SELECT pg_sleep(5)")[1]
        stream.stop()
        assert sqlstate is None, f"SQLSTATE of the global change: {sqlstate}"
