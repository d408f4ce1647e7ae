"""A replica that has missed a CLUSTER gets the partition's clustered index from the log.

Trigger: CLUSTER ... USING on a partitioned table while a replica is stopped.
Former cause: PostgreSQL marks the partitions' indexes, but the log got only the choice for the named table. The
  checksums omit pg_index.indisclustered.
Expected: the replicas agree, or `verify` reports the partition.
"""

import pytest

from support.nodes import start_nodes

MARK_QUERY = "SELECT indisclustered, random() FROM pg_index WHERE indrelid = 'seats_1'::regclass"


@pytest.mark.cluster(dispatchers=1)
def test_verify_ignores_clustered_index(cluster):
    cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY) PARTITION BY LIST (id);"
                              "CREATE TABLE seats_1 PARTITION OF seats DEFAULT")
    table = "seats"
    cluster.run_command("cluster", "stop-node", "replica-2")
    cluster.retry_transaction(f"CLUSTER {table} USING {table}_pkey")
    start_nodes(cluster, "replica-2")
    cluster.wait_for_replica(2)
    marks = [cluster.retry_transaction(MARK_QUERY, replica=replica)[0][0] for replica in (1, 2)]
    if marks[0] == marks[1]:
        return
    exit_code = cluster.run_command("verify", "--no-rebuild", check=False).returncode
    assert exit_code != 0, f"indisclustered is {marks}, and verify exited with {exit_code}"
