"""A restore, and a rebuild from a base backup, keep the keys of an index that depends on the time zone.

Trigger: the writers' time zone is not UTC, and an index depends on it, such as one on the built-in `age()` or on an IMMUTABLE
wrapper of `timestamptz::date`. The certifiers have a base backup. Then `restore` runs, or one of two replicas starts with an
empty disk.

Former cause: every index of a base backup was rebuilt in the agent's UTC. An index scan then missed committed rows, and a unique
index accepted a second row with the same key.
"""

import shutil

import psycopg2
import pytest

from support.backups import FREQUENT_BACKUP_SETTINGS, truncate_log
from support.cluster import Cluster
from support.nodes import get_data_directory

SCHEMA = """
    CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1::date; END';
    CREATE TABLE sales (id serial PRIMARY KEY, seat int, starts_at timestamptz, fan text);
    CREATE UNIQUE INDEX one_sale_per_seat_and_day ON sales (seat, get_day(starts_at));
    INSERT INTO sales (seat, starts_at, fan) VALUES (1, '2030-01-02 00:30', 'first');
    CREATE TABLE passes (id int PRIMARY KEY, starts_at timestamptz, ends_at timestamptz);
    CREATE INDEX ON passes (age(ends_at, starts_at));
    INSERT INTO passes VALUES (1, '2030-03-01 00:00', '2030-04-01 00:00')"""
USE_INDEX = "SET enable_seqscan = off; "
COUNT_SALES = USE_INDEX + "SELECT count(*) FROM sales WHERE seat = 1 AND get_day(starts_at) = '2030-01-02'"
COUNT_PASSES = USE_INDEX + "SELECT count(*) FROM passes WHERE age(ends_at, starts_at) = '1 month'"
SELL_AGAIN = "INSERT INTO sales (seat, starts_at, fan) VALUES (1, '2030-01-02 20:00', 'second')"
EXPECTED = {"sales": 1, "passes": 1, "second sale": "23505"}


def prepare_cluster(cluster, time_zone):
    cluster.retry_transaction(f"ALTER DATABASE lazyrep SET timezone = '{time_zone}'")
    cluster.retry_transaction(SCHEMA)
    for replica in (1, 2):
        if (outcome := observe_indexes(cluster, replica)) != EXPECTED:
            raise RuntimeError(f"replica-{replica} differs before any backup: {outcome}")
    if not truncate_log(cluster):
        raise RuntimeError("the certifiers took no base backup")


def observe_indexes(cluster, replica):
    outcome = {"sales": cluster.retry_transaction(COUNT_SALES, replica=replica)[0][0],
               "passes": cluster.retry_transaction(COUNT_PASSES, replica=replica)[0][0]}
    try:
        cluster.retry_transaction(SELL_AGAIN, replica=replica)
        return outcome | {"second sale": "committed"}
    except psycopg2.IntegrityError as error:
        return outcome | {"second sale": error.pgcode}


def observe_after(operation, time_zone):
    with Cluster(replicas=2, dispatchers=1, settings=FREQUENT_BACKUP_SETTINGS) as cluster:
        prepare_cluster(cluster, time_zone)
        if operation == "rebuild":
            cluster.run_command("cluster", "stop-node", "replica-2")
            shutil.rmtree(get_data_directory(cluster, "replica-2"))
            cluster.run_command("cluster", "up")
            cluster.run_command("verify")
            return observe_indexes(cluster, 2)
        backup_directory = f"{cluster.work_directory}/backup"
        cluster.run_command("backup", "--to", backup_directory)
        cluster.run_command("cluster", "down")
        with Cluster(replicas=1, dispatchers=1) as restored:
            restored.run_command("restore", "--from", backup_directory)
            return observe_indexes(restored, 1)


@pytest.mark.parametrize("operation", ["restore", "rebuild"])
def test_indexes_keep_their_keys(operation):
    outcome = observe_after(operation, "Europe/Berlin")
    assert outcome == EXPECTED, f"after the {operation}: {outcome}"


def test_control_in_utc():
    assert observe_after("restore", "UTC") == EXPECTED
