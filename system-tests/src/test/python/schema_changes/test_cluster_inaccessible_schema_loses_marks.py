"""CLUSTER of a partitioned table logs no mark if its owner lacks USAGE on the schema of one partition.

Trigger: that CLUSTER while replica-2 is stopped.
Former cause: the hidden ALTER TABLE gets insufficient_privilege, whose handler rolls back the whole loop.
"""

import pytest

from support.nodes import start_nodes
from support.sql import execute


@pytest.mark.cluster(dispatchers=1)
def test_cluster_inaccessible_schema_loses_marks(cluster):
    cluster.retry_transaction(
        "CREATE ROLE app; GRANT app TO lazyrep; GRANT CREATE ON SCHEMA public TO app; CREATE SCHEMA archive;"
        "CREATE TABLE seats (id int PRIMARY KEY) PARTITION BY LIST (id);"
        "CREATE TABLE seats_1 PARTITION OF seats FOR VALUES IN (1); CREATE TABLE seats_2 PARTITION OF seats DEFAULT;"
        "ALTER TABLE seats OWNER TO app; ALTER TABLE seats_1 OWNER TO app; ALTER TABLE seats_2 OWNER TO app;"
        "ALTER TABLE seats_2 SET SCHEMA archive")
    cluster.run_command("cluster", "stop-node", "replica-2")
    connection = cluster.connect_with_retry()
    execute(connection, "SET ROLE app")
    execute(connection, "CLUSTER seats USING seats_pkey")
    start_nodes(cluster, "replica-2")
    counts = [cluster.retry_transaction("SELECT count(*), random() FROM pg_index WHERE indisclustered",
                                        replica=replica)[0][0] for replica in (1, 2)]
    assert counts == [2, 2], f"clustered indexes by replica: {counts}"
