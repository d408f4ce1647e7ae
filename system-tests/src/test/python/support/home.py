"""Finds the home replica, on which locks and schema changes run."""

import contextlib

from support.nodes import fetch_page
from support.sql import execute, retry_transaction
from support.waiting import wait_for_result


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


def wait_for_lease_release(cluster):
    """Waits until no table is leased, so that writers can run on every replica."""
    def has_lease(replica):
        return "lazyrep_replica_leased_table{" in (fetch_page(cluster, f"replica-{replica}", "/metrics") or "")

    wait_for_result(lambda: not any(map(has_lease, range(1, cluster.replica_count + 1))), "the release of all leases")
