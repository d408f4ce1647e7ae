"""Four independent cases whose outcomes differ from those on one server. They share a cluster to save time.

The docstring of each check has its trigger and cause. A check returns the difference, or None.
"""

import contextlib
import os

import psycopg2.errors

from support.cluster import Cluster
from support.known_issues import known_issue
from support.sql import RETRYABLE_SQLSTATES, retry_transaction, try_execute
from support.wire import WireConnection, encode_message

SCHEMA = """
CREATE TABLE prices (amount numeric PRIMARY KEY);
CREATE TABLE seats (id int PRIMARY KEY, price numeric REFERENCES prices ON UPDATE CASCADE);
INSERT INTO prices VALUES (3);
CREATE SEQUENCE counter;
CREATE TABLE conversions (value int);
CREATE TYPE wrapper AS (value int);
CREATE FUNCTION wrap_value(int) RETURNS wrapper LANGUAGE sql
  AS 'INSERT INTO conversions VALUES ($1); SELECT ROW($1)::wrapper';
CREATE FUNCTION double_value(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 * 2
"""


def check_equal_key_change(cluster):
    """A key changes from 3 to 3.00 while a new reference commits."""
    with contextlib.closing(cluster.connect_with_retry(replica=1)) as connection:
        retry_transaction(connection, "BEGIN;  UPDATE prices SET amount = 3.00")
        cluster.retry_transaction("INSERT INTO seats SELECT 1, amount FROM prices", replica=2)
        _, sqlstate = try_execute(connection, "COMMIT")
    if sqlstate not in (None, *RETRYABLE_SQLSTATES):
        return f"the key change got {sqlstate}"
    [(key, reference)] = cluster.retry_transaction("SELECT amount::text, price::text FROM prices, seats")
    return None if key == reference else f"key {key} has the reference {reference}"


def check_lastval(cluster):
    """lastval() follows DROP SEQUENCE."""
    with contextlib.closing(cluster.connect_with_retry()) as connection:
        retry_transaction(connection, "SELECT nextval('counter')")
        retry_transaction(connection, "DROP SEQUENCE counter")
        try:
            retry_transaction(connection, "SELECT lastval()")
        except psycopg2.errors.ObjectNotInPrerequisiteState:
            return None
    return "lastval survived DROP SEQUENCE"


def check_pipeline(cluster):
    """LOCK or DECLARE is a pipeline's second statement. Pipeline.isInBlock ignores PostgreSQL 18's implicit block."""
    if int(cluster.retry_transaction("SHOW server_version_num")[0][0]) < 180000:
        return None
    failures = []
    for statement in ("LOCK seats", "DECLARE numbers CURSOR FOR SELECT 1"):
        messages = b"".join(
            encode_message(b"P", f"\0{sql}\0\0\0".encode()) + encode_message(b"B", bytes(8))
            + encode_message(b"E", bytes(5)) for sql in ("SELECT 1", statement))
        with contextlib.closing(WireConnection(cluster.port)) as connection:
            connection.socket.sendall(messages + encode_message(b"S"))
            sqlstate = connection.read_reply().sql_state
        if sqlstate not in (None, *RETRYABLE_SQLSTATES):
            failures.append(f"pipelined {statement.split()[0]} got {sqlstate}")
    return "; ".join(failures) or None


def check_unrelated_cast(cluster):
    """A cast's function writes, and an index calls another function. check_side_effects assumes every cast is used."""
    cluster.retry_transaction("CREATE CAST (int AS wrapper) WITH FUNCTION wrap_value(int)")
    try:
        cluster.retry_transaction("CREATE INDEX ON seats (double_value(id))")
    except psycopg2.errors.FeatureNotSupported as error:
        return f"CREATE INDEX got 0A000 for {'the cast' if 'wrap_value' in str(error) else error}"
    return None


@known_issue(r"((pipelined (LOCK|DECLARE) got 25P01|CREATE INDEX got 0A000 for the cast)(; )?)+$")
def test_outcomes_differ_from_one_server():
    bin_directory = os.environ.get("LAZYREP_POSTGRES_BIN")
    settings = {"postgres.bin_directory": bin_directory} if bin_directory else {}
    with Cluster(dispatchers=1, settings=settings) as cluster:
        cluster.retry_transaction(SCHEMA)
        checks = (check_equal_key_change, check_lastval, check_pipeline, check_unrelated_cast)
        failures = [failure for check in checks if (failure := check(cluster))]
        assert not failures, "; ".join(failures) or "all outcomes are as on one server"
