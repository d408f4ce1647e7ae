"""An index whose keys depend on the time zone, and amcheck for it.

The helpers for backups and imports create it outside UTC, and every Cluster checks it on each replica before it stops.
"""

import contextlib

import psycopg2

from support.replicas import connect_to_server
from support.sql import execute

TIME_ZONE = "Europe/Berlin"
# The age is "1 mon" in TIME_ZONE, and "1 mon 2 days 23:00:00" in UTC.
CREATE_ZONE_PROBE = """CREATE TABLE zone_probe (id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
        starts_at timestamptz DEFAULT '2030-03-01 00:00+01', ends_at timestamptz DEFAULT '2030-04-01 00:00+02');
    CREATE INDEX zone_probe_age ON zone_probe (age(ends_at, starts_at));"""
INSERT_ZONE_PROBE = "INSERT INTO zone_probe DEFAULT VALUES;"
LIST_INDEXES = """SELECT indexrelid::regclass::text FROM pg_index JOIN pg_class c ON c.oid = indexrelid
    WHERE relname LIKE %s AND indexrelid >= 16384 AND relkind = 'i' AND indisvalid"""
CREATE_CHECK = """SET TRANSACTION READ WRITE; SET session_replication_role = replica; SET timezone = %s; SET lock_timeout = '2s';
    CREATE FUNCTION pg_temp.check_index(regclass, boolean) RETURNS void LANGUAGE C AS '$libdir/amcheck', 'bt_index_check'"""


def check_indexes(cluster, replica, name_pattern="%", time_zone=TIME_ZONE):
    """Asserts that each matching B-tree of the replica has an entry for every row, with the key of `time_zone`."""
    with contextlib.closing(connect_to_server(cluster, f"replica-{replica}", connect_timeout=2)) as connection:
        index_names = execute(connection, LIST_INDEXES, (name_pattern,))
        connection.rollback()
        if index_names:
            execute(connection, CREATE_CHECK, (time_zone,))
        for (index_name,) in index_names:
            try:
                execute(connection, "SELECT pg_temp.check_index(%s, true)", (index_name,))
            except (psycopg2.errors.DataCorrupted, psycopg2.errors.IndexCorrupted) as error:
                raise AssertionError(f"amcheck fails on replica-{replica} in {time_zone}: {error}") from None


def check_zone_probe(cluster):
    """Omits the replicas without a server that answers: a test can end with a stopped, paused or embedded one."""
    for replica in range(1, cluster.replica_count + 1):
        with contextlib.suppress(OSError, ValueError, psycopg2.OperationalError):
            check_indexes(cluster, replica, "zone_probe_age")
