"""CREATE INDEX CONCURRENTLY computes no key of an index that depends on the time zone in the applier's UTC.

Trigger: the time zone is not UTC, and the new index depends on it, as one on the built-in `age()` or on an IMMUTABLE wrapper
of `timestamptz::date` does. Either a client writes the table during the build, or a replica is down.

Former causes: a writeset carried its time zone only for a committed index, and a replica that had missed the build created
the index without the statement's settings. Index scans missed rows, and a unique index accepted a duplicate.
"""

import contextlib
import time

import psycopg2

from support.cluster import Cluster
from support.nodes import start_nodes
from support.sql import StatementLoop

SCHEMA = """
    CREATE TABLE passes (id serial PRIMARY KEY, starts_at timestamptz DEFAULT '2030-03-01 00:00',
        ends_at timestamptz DEFAULT '2030-04-01 00:00');
    INSERT INTO passes SELECT -generate_series(1, 30000);
    CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1::date; END';
    CREATE TABLE sales (id serial PRIMARY KEY, seat int, starts_at timestamptz);
    INSERT INTO sales (seat, starts_at) VALUES (1, '2030-01-02 00:30')"""
COUNT_MISSED_PASSES = """SET enable_seqscan = off; SELECT (SELECT count(starts_at) FROM passes) - count(*) FROM passes
    WHERE age(ends_at, starts_at) = '1 month' AND random() >= 0"""
COUNT_SALES = """SET enable_seqscan = off;
    SELECT count(*) FROM sales WHERE seat = 1 AND get_day(starts_at) = '2030-01-02' AND random() >= 0"""
SELL_AGAIN = "INSERT INTO sales (seat, starts_at) VALUES (1, '2030-01-02 20:00')"


@contextlib.contextmanager
def start_cluster():
    with Cluster(dispatchers=1, settings={"postgres.shared_buffers_mb": 64}) as cluster:
        cluster.retry_transaction("ALTER DATABASE lazyrep SET timezone = 'Europe/Berlin'")
        cluster.retry_transaction(SCHEMA)
        yield cluster


def count_missed_rows(cluster, option):
    """Builds the index beside a writer, and returns the number of rows that each replica's index scan misses."""
    with contextlib.closing(cluster.connect()) as connection:
        writer = StatementLoop(connection, "INSERT INTO passes DEFAULT VALUES", 0.005)
        time.sleep(0.5)
        cluster.retry_transaction(f"CREATE INDEX {option} ON passes (age(ends_at, starts_at))")
        time.sleep(0.5)
        writer.stop()
    return [cluster.retry_transaction(COUNT_MISSED_PASSES, replica=replica)[0][0] for replica in (1, 2)]


def observe_replica_that_was_down(cluster, option):
    cluster.run_command("cluster", "stop-node", "replica-2")
    cluster.retry_transaction(f"CREATE UNIQUE INDEX {option} ON sales (seat, get_day(starts_at))")
    start_nodes(cluster, "replica-2")
    row_counts = [cluster.retry_transaction(COUNT_SALES, replica=replica)[0][0] for replica in (1, 2)]
    try:
        cluster.retry_transaction(SELL_AGAIN, replica=2)
        return row_counts, "committed"
    except psycopg2.IntegrityError as error:
        return row_counts, error.pgcode


def test_index_has_rows_written_during_build():
    with start_cluster() as cluster:
        assert count_missed_rows(cluster, "CONCURRENTLY") == [0, 0]


def test_index_has_rows_on_replica_that_was_down():
    with start_cluster() as cluster:
        assert observe_replica_that_was_down(cluster, "CONCURRENTLY") == ([1, 1], "23505")


def test_control_without_concurrently():
    with start_cluster() as cluster:
        assert count_missed_rows(cluster, "") == [0, 0]
        assert observe_replica_that_was_down(cluster, "") == ([1, 1], "23505")
