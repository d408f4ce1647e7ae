"""renumber_relations succeeds and leaves an index with a different id on each replica.

Trigger: REINDEX CONCURRENTLY while replica-1 is stopped, and the call then runs on replica-1.
Expected: equal ids after the call.
Former cause: the call lists the objects whose id is not in assigned_ids on its own replica only.
"""

import pytest


@pytest.mark.cluster(dispatchers=1)
def test_renumbering_skips_other_replica(cluster):
    cluster.retry_transaction("CREATE TABLE tickets (id int PRIMARY KEY)")
    cluster.run_command("cluster", "stop-node", "replica-1")
    cluster.retry_transaction("REINDEX INDEX CONCURRENTLY tickets_pkey")
    cluster.run_command("cluster", "up")
    cluster.wait_for_replica(1)
    cluster.retry_transaction("CALL lazyrep_internal.renumber_relations()", replica=1)
    index_ids = [cluster.retry_transaction("SELECT 'tickets_pkey'::regclass::int", replica=replica)[0][0]
                 for replica in (1, 2)]
    assert index_ids[0] == index_ids[1], f"ids of tickets_pkey by replica: {index_ids}"
