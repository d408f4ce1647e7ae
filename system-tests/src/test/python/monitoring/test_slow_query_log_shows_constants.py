"""The slow-query log and a lease's statement show no constant, in any notation.

Trigger: a number in a notation of PostgreSQL 16, such as 4111_1111_1111_1111 or 0x5EC2E7; the value of a `SET` without single
quotes; or a password in double quotes, which the server rejects. The dispatcher's log, `pg_stat_statements` and the status page,
which needs no login, showed them.
Cause: both texts took a token's type for the whole truth, and only one of them had a rule for passwords.
"""

import contextlib

import pytest

from support.cluster import Cluster
from support.home import wait_for_lease_release
from support.nodes import fetch_page, read_log
from support.sql import execute, try_execute
from support.waiting import wait_for_result


@pytest.fixture(scope="module")
def logging_cluster():
    with Cluster(replicas=1, dispatchers=1) as cluster:
        yield cluster


def list_lines_with_value(cluster, sql, value):
    """Runs `sql`, and returns the lines of the slow-query log that contain `value`."""
    marker_count = read_log(cluster, "dispatcher-1").count("end_marker")
    with contextlib.closing(cluster.connect()) as connection:
        execute(connection, "SET log_min_duration_statement = 0")
        try_execute(connection, sql)
        execute(connection, "SELECT 1 AS end_marker")
    wait_for_result(lambda: read_log(cluster, "dispatcher-1").count("end_marker") > marker_count, "the marker's log line")
    return [line for line in read_log(cluster, "dispatcher-1").splitlines() if value in line.partition("statement:")[2]]


@pytest.mark.parametrize("sql, value", [
    ("SELECT 4111_1111_1111_1111", "1111_1111_1111"),
    ("SELECT 0x5EC2E7", "5EC2E7"),
    ('SET app.token = "s3cr3t"', "s3cr3t"),
    ("CREATE OR REPLACE FUNCTION f() RETURNS int SET application_name = s3cr3t RETURN 1", "s3cr3t"),
    ("SET LOCAL app.token TO s3cr3t", "s3cr3t"),
    ('ALTER ROLE lazyrep SET application_name = "s3cr3t"', "s3cr3t"),
])
def test_log_omits_constant(logging_cluster, sql, value):
    lines = list_lines_with_value(logging_cluster, sql, value)
    assert not lines, f"the log shows the constant: {lines}"


def read_lease_metrics(cluster, sql):
    """Runs `sql` in a block at READ COMMITTED, and returns the lines of /metrics that describe its leases."""
    cluster.execute("CREATE TABLE IF NOT EXISTS cards (number bigint PRIMARY KEY)")
    wait_for_lease_release(cluster)
    with contextlib.closing(cluster.connect()) as connection:
        execute(connection, "BEGIN ISOLATION LEVEL READ COMMITTED")
        try_execute(connection, sql)
        return wait_for_result(lambda: [line for line in fetch_page(cluster, "replica-1", "/metrics").splitlines()
                                        if line.startswith("lazyrep_replica_leased_table{")], "a lease")


@pytest.mark.parametrize("sql, value", [
    ("SELECT * FROM cards WHERE number = 4111_1111_1111_1111 FOR UPDATE", "1111_1111_1111"),
    ('ALTER ROLE lazyrep PASSWORD "s3cr3t"', "s3cr3t"),
])
def test_lease_omits_constant(logging_cluster, sql, value):
    lines = read_lease_metrics(logging_cluster, sql)
    assert value not in "".join(lines), f"the lease shows the constant: {lines}"


def test_control_plain_constants_are_omitted(logging_cluster):
    assert "2222222222" not in "".join(
        read_lease_metrics(logging_cluster, "SELECT * FROM cards WHERE number = 4222222222222222 FOR UPDATE"))
    assert not list_lines_with_value(logging_cluster, "SELECT 4222222222222222", "2222222222")
    assert not list_lines_with_value(logging_cluster, "SET app.token = 'hidden'", "hidden")
