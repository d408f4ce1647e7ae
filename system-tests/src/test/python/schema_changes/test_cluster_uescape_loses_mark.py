"""CLUSTER of a name with UESCAPE logs no choice of index.

Trigger: CLUSTER U&"!0073eats" UESCAPE '!' while replica-2 is stopped.
Former cause: the hidden DDL now looks up the tokens' values, which ignore UESCAPE, and not the statement's text.
"""

import pytest

from support.nodes import start_nodes


@pytest.mark.cluster(dispatchers=1)
def test_cluster_uescape_loses_mark(cluster):
    cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY)")
    cluster.run_command("cluster", "stop-node", "replica-2")
    table = """U&"!0073eats" UESCAPE '!'"""
    cluster.retry_transaction(f"CLUSTER {table} USING seats_pkey")
    start_nodes(cluster, "replica-2")
    counts = [cluster.retry_transaction("SELECT count(*), random() FROM pg_index WHERE indisclustered",
                                        replica=replica)[0][0] for replica in (1, 2)]
    assert counts == [1, 1], f"clustered indexes by replica: {counts}"
