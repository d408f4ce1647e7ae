"""CREATE INDEX CONCURRENTLY computes no key of an index that depends on the time zone in the applier's UTC.

Trigger: the time zone is not UTC, and the new index depends on it, as one on the built-in `age()` or on an IMMUTABLE wrapper
of `timestamptz::date` does. Either a client writes the table during the build, or a replica is down.

Former causes: a writeset carried its time zone only for a committed index, and a replica that had missed the build created
the index without the statement's settings. Index scans missed rows, and a unique index accepted a duplicate.
"""

import contextlib
import time

import psycopg2
import pytest

from support.cluster import Cluster
from support.indexes import TIME_ZONE, check_indexes
from support.nodes import start_nodes
from support.sql import StatementLoop

SCHEMA = """
    DROP SCHEMA public CASCADE; CREATE SCHEMA public;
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
# Only the sessions have this zone, as with JDBC, so the database's default cannot stand in for it.
SESSION = {"options": f"-cTimeZone={TIME_ZONE}"}


@pytest.fixture(scope="module")
def module_cluster():
    with Cluster(dispatchers=1, settings={"postgres.shared_buffers_mb": 64}) as cluster:
        yield cluster


def run_on_replica(cluster, sql, replica):
    return cluster.retry_transaction(sql, options=f"-clazyrep.replica=replica-{replica} -cTimeZone={TIME_ZONE}")


@pytest.mark.parametrize("statement", [
    "CREATE INDEX CONCURRENTLY ON passes (age(ends_at, starts_at))",
    "CREATE UNIQUE INDEX CONCURRENTLY ON passes (get_day(starts_at), id)",
    "CREATE INDEX CONCURRENTLY ON passes (id) WHERE age(ends_at, starts_at) = '1 month'",
    "CREATE INDEX ON passes (age(ends_at, starts_at))"], ids=["built-in", "unique", "partial", "control"])
def test_index_has_rows_written_during_build(module_cluster, statement):
    cluster = module_cluster
    cluster.retry_transaction(SCHEMA, **SESSION)
    with contextlib.closing(cluster.connect(**SESSION)) as first, contextlib.closing(cluster.connect(**SESSION)) as second:
        writers = [StatementLoop(first, "INSERT INTO passes DEFAULT VALUES", 0.005),
                   StatementLoop(second, "UPDATE passes SET id = id - 30000 WHERE id = (SELECT min(id) FROM passes)", 0.005)]
        time.sleep(0.5)
        cluster.retry_transaction(statement, **SESSION)
        time.sleep(0.5)
        for writer in writers:
            writer.stop()
    for replica in (1, 2):
        assert run_on_replica(cluster, COUNT_MISSED_PASSES, replica) == [(0,)]
        check_indexes(cluster, replica, "passes%")


@pytest.mark.parametrize("option", ["CONCURRENTLY", ""], ids=["concurrently", "control"])
def test_index_has_rows_on_replica_that_was_down(module_cluster, option):
    cluster = module_cluster
    cluster.retry_transaction(SCHEMA, **SESSION)
    cluster.run_command("cluster", "stop-node", "replica-2")
    cluster.retry_transaction(f"CREATE UNIQUE INDEX {option} ON sales (seat, get_day(starts_at))", **SESSION)
    start_nodes(cluster, "replica-2")
    assert [run_on_replica(cluster, COUNT_SALES, replica) for replica in (1, 2)] == [[(1,)], [(1,)]]
    with pytest.raises(psycopg2.errors.UniqueViolation):
        run_on_replica(cluster, SELL_AGAIN, 2)
    check_indexes(cluster, 2, "sales%")
