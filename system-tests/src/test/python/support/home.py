"""Finds the home replica, on which locks and schema changes run."""

import contextlib

from support.sql import execute, retry_transaction


def find_home(cluster):
    """Returns the number of the home replica, and names one if there is none. It leases no table."""
    with contextlib.closing(cluster.connect_with_retry()) as connection:
        retry_transaction(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; DROP TABLE IF EXISTS home_probe")
        [(replica_id,)] = execute(connection, "SHOW lazyrep.last_replica")
        execute(connection, "ROLLBACK")
    return int(replica_id.removeprefix("replica-"))


def find_other_replica(cluster):
    """Returns the number of a replica that is not the home."""
    return find_home(cluster) % cluster.replica_count + 1
