"""A restore, and a rebuild from a base backup, keep the keys of an index that depends on the time zone.

Trigger: the writers' time zone is not UTC, and an index depends on it, such as one on the built-in `age()` or on an IMMUTABLE
wrapper of `timestamptz::date`. The certifiers have a base backup. Then `restore` runs, or one of two replicas starts with an
empty disk.

Former cause: every index of a base backup was rebuilt in the agent's UTC. An index scan then missed committed rows, and a unique
index accepted a second row with the same key.
"""

import pathlib
import re

import psycopg2
import pytest

from support.backups import FREQUENT_BACKUP_SETTINGS, trigger_backup
from support.cluster import Cluster
from support.nodes import delete_data, read_log
from support.replicas import flush_table

# One schema for each time zone of a writer. The database's is Berlin.
TIME_ZONES = {"berlin": "Europe/Berlin", "tokyo": "Asia/Tokyo", "control": "UTC"}
FUNCTIONS = """
    CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1::date; END';
    CREATE FUNCTION get_key(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN -$1; END';
    CREATE TABLE payments (id int, paid_at timestamptz DEFAULT '2030-01-02 00:30+01');
    CREATE INDEX by_day ON payments (get_day(paid_at)); CREATE INDEX by_key ON payments USING hash (get_key(id));
    INSERT INTO payments VALUES (1)"""
SCHEMA = """
    CREATE SCHEMA {0};
    CREATE TABLE {0}.sales (id serial PRIMARY KEY, seat int, starts_at timestamptz, fan text);
    CREATE UNIQUE INDEX one_sale_per_seat_and_day ON {0}.sales (seat, get_day(starts_at));
    INSERT INTO {0}.sales (seat, starts_at, fan) VALUES (1, '2030-01-02 00:30', 'first');
    CREATE TABLE {0}.passes (id int PRIMARY KEY, starts_at timestamptz, ends_at timestamptz);
    CREATE INDEX ON {0}.passes (age(ends_at, starts_at));
    INSERT INTO {0}.passes VALUES (1, '2030-03-01 00:00', '2030-04-01 00:00')"""
COUNT_SALES = "SELECT count(*) FROM {}.sales WHERE seat = 1 AND get_day(starts_at) = '2030-01-02' AND random() >= 0"
COUNT_PASSES = "SELECT count(*) FROM {}.passes WHERE age(ends_at, starts_at) = '1 month' AND random() >= 0"
SELL_AGAIN = "INSERT INTO {}.sales (seat, starts_at, fan) VALUES (1, '2030-01-02 20:00', 'second')"
COUNT_PAYMENTS = """SET enable_seqscan = off; SELECT (SELECT count(*) FROM payments WHERE get_day(paid_at) = '2030-01-02'),
    (SELECT count(*) FROM payments WHERE get_key(id) = -2)"""
EXPECTED = {"sales": 1, "passes": 1, "second sale": "23505"}


def run_in_zone(cluster, schema, sql, replica=None):
    return cluster.retry_transaction(
        f"SET LOCAL timezone = '{TIME_ZONES[schema]}'; SET LOCAL enable_seqscan = off; {sql.format(schema)}", replica=replica)


def observe_indexes(cluster, schema, replica):
    outcome = {"sales": run_in_zone(cluster, schema, COUNT_SALES, replica)[0][0],
               "passes": run_in_zone(cluster, schema, COUNT_PASSES, replica)[0][0]}
    try:
        # The division keeps a second sale from reaching the other replica and the backup.
        run_in_zone(cluster, schema, SELL_AGAIN + "; SELECT 1 / 0", replica)
    except (psycopg2.IntegrityError, psycopg2.DataError) as error:
        return outcome | {"second sale": "accepted" if error.pgcode == "22012" else error.pgcode}


def observe_replica(cluster, replica):
    return {schema: observe_indexes(cluster, schema, replica) for schema in TIME_ZONES} | {
        "payments": cluster.retry_transaction(COUNT_PAYMENTS, replica=replica)[0]}


def lose_index_writes(cluster):
    """Makes the source of the next base backup lose the entries of one payment."""
    number = 3 - int(re.findall(r"taking backup \S+ from replica-(\d)", read_log(cluster, "certifier-1"))[-1])
    paths = [pathlib.Path(flush_table(cluster, f"replica-{number}", f"public.{name}")) for name in ("by_day", "by_key")]
    old_contents = [path.read_bytes() for path in paths]
    cluster.retry_transaction("INSERT INTO payments VALUES (2)")
    cluster.retry_transaction("SELECT count(*), random() FROM payments", replica=number)
    cluster.run_command("cluster", "stop-node", f"replica-{number}")
    for path, content in zip(paths, old_contents):
        path.write_bytes(content)
    cluster.run_command("cluster", "up")


@pytest.fixture(scope="module")
def outcomes():
    """What the indexes answer after each operation."""
    with Cluster(replicas=2, dispatchers=1, settings=FREQUENT_BACKUP_SETTINGS) as cluster:
        cluster.retry_transaction("ALTER DATABASE lazyrep SET timezone = 'Europe/Berlin'")
        cluster.retry_transaction(FUNCTIONS)
        for schema in TIME_ZONES:
            run_in_zone(cluster, schema, SCHEMA)
        result = {"no operation": observe_replica(cluster, 2)}
        if not trigger_backup(cluster):
            raise RuntimeError("the certifiers took no base backup")
        lose_index_writes(cluster)
        if not trigger_backup(cluster):
            raise RuntimeError("the certifiers took no second base backup")
        backup_directory = f"{cluster.work_directory}/backup"
        cluster.run_command("backup", "--to", backup_directory)
        cluster.run_command("cluster", "stop-node", "replica-2")
        delete_data(cluster, "replica-2")
        cluster.run_command("cluster", "up")
        cluster.run_command("verify")
        result["failed builds"] = re.findall(r"index (\S+) is kept as in the backup", read_log(cluster, "replica-2"))
        result["rebuild"] = observe_replica(cluster, 2)
        cluster.run_command("cluster", "down")
        with Cluster(replicas=1, dispatchers=1) as restored:
            restored.run_command("restore", "--from", backup_directory)
            result["restore"] = observe_replica(restored, 1)
            yield result


@pytest.mark.parametrize("schema", TIME_ZONES)
@pytest.mark.parametrize("operation", ["no operation", "restore", "rebuild"])
def test_indexes_keep_their_keys(outcomes, operation, schema):
    assert outcomes[operation][schema] == EXPECTED


@pytest.mark.parametrize("operation", ["restore", "rebuild"])
def test_damaged_indexes_are_rebuilt_in_default_time_zone(outcomes, operation):
    assert outcomes[operation]["payments"] == (2, 1)


def test_no_build_fails(outcomes):
    assert outcomes["failed builds"] == []
