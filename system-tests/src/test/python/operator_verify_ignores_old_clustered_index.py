#!/usr/bin/python3
"""Replicas differ in a clustered index that an older release has chosen, and `verify` calls them identical.

Promises: O12 and B13.
Trigger: a CLUSTER that is not in the log, as in formats 1 to 3. The script runs it on one server, the control on none.
Cause: the checksums omit pg_index.indisclustered.
Expected: `verify` reports the table.
"""

from harness import Cluster, run_reproducer
from operator_support import execute_on_server


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY)")
        cluster.retry_transaction("SELECT count(*), now() FROM seats", replica=1)
        if not is_control:
            execute_on_server(cluster, "replica-1", "CLUSTER public.seats USING seats_pkey")
        exit_code = cluster.run_command("verify", "--no-rebuild", check=False).returncode
        return exit_code == (0 if is_control else 1), f"verify exited with {exit_code}"


run_reproducer(reproduce)
