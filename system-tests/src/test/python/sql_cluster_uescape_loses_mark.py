#!/usr/bin/python3
"""CLUSTER of a name with UESCAPE logs no choice of index.

Class: other (catalogs differ). Promise: B13.
Trigger: CLUSTER U&"!0073eats" UESCAPE '!' while replica-2 is stopped.
Cause: the hidden DDL now looks up the tokens' values, which ignore UESCAPE, and not the statement's text.
Control: a plain name.
"""
from durability_support import start_nodes
from harness import Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY)")
        cluster.run_command("cluster", "stop-node", "replica-2")
        table = "seats" if is_control else """U&"!0073eats" UESCAPE '!'"""
        cluster.retry_transaction(f"CLUSTER {table} USING seats_pkey")
        start_nodes(cluster, "replica-2")
        counts = [cluster.retry_transaction("SELECT count(*), random() FROM pg_index WHERE indisclustered",
                                            replica=replica)[0][0] for replica in (1, 2)]
        return counts == [1, 1], f"clustered indexes by replica: {counts}"


run_reproducer(reproduce)
