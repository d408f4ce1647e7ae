"""A lone client can FETCH from a cursor whose query calls a function with a row lock.

Trigger: the function has a static FOR UPDATE, and any other function of the database has dynamic SQL.

Cause: the replica took that lock for an unplanned one, although the DECLARE had leased its table. The transaction cannot be
replayed after its DECLARE, so each attempt got 40001.
"""

import contextlib

import pytest

from support.known_issues import known_issue
from support.sql import try_execute_all

SCHEMA = """CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1);
    CREATE FUNCTION claim_seat() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM FROM seats FOR UPDATE; RETURN 1; END';
    CREATE FUNCTION run_sql(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END';
    CREATE FUNCTION get_price() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'"""
LEVELS = ["READ COMMITTED", "REPEATABLE READ"]
pytestmark = pytest.mark.cluster(replicas=2, dispatchers=1)


def run_three_attempts(cluster, level, *statements):
    cluster.retry_transaction(SCHEMA)
    with contextlib.closing(cluster.connect()) as connection:
        return [try_execute_all(connection, f"BEGIN ISOLATION LEVEL {level}", *statements, "COMMIT") for _ in range(3)]


@pytest.mark.parametrize("level", LEVELS)
def test_fetch_succeeds(shared_cluster, level):
    sqlstates = run_three_attempts(shared_cluster, level, "DECLARE claims CURSOR FOR SELECT claim_seat()", "FETCH claims")
    assert sqlstates == [None] * 3, f"the attempts of a lone client have failed: {sqlstates}"


@pytest.mark.parametrize("level", LEVELS)
def test_control_without_cursor(shared_cluster, level):
    assert run_three_attempts(shared_cluster, level, "SELECT claim_seat()") == [None] * 3


def test_retry_succeeds_beside_cursor_over_other_code(shared_cluster):
    sqlstates = run_three_attempts(shared_cluster, "READ COMMITTED", "DECLARE prices CURSOR FOR SELECT get_price()",
                                   "DECLARE claims CURSOR FOR SELECT claim_seat()", "FETCH claims")
    assert None in sqlstates[:2], f"the attempts of a lone client have failed: {sqlstates}"


@known_issue(r"the attempts of a lone client have failed: \['40001', '40001', '40001'\]")
def test_retry_succeeds_beside_cursor_over_other_code_at_snapshot_isolation(shared_cluster):
    sqlstates = run_three_attempts(shared_cluster, "REPEATABLE READ", "DECLARE prices CURSOR FOR SELECT get_price()",
                                   "DECLARE claims CURSOR FOR SELECT claim_seat()", "FETCH claims")
    assert None in sqlstates[:2], f"the attempts of a lone client have failed: {sqlstates}"
