"""A dispatcher that reaches the leader, but no majority of certifiers, must keep serving.

Promise: `/health` is the load balancer's check, and a failed follower costs nothing.
Trigger: one follower of three certifiers is stopped, and dispatcher-2's link to the other follower is cut. The same
  holds if its links to both followers are cut. The certifiers have a quorum, and dispatcher-1 commits.
Former cause: BarrierReader needs the terms of a majority, but CertifierLinks.updateRelay opened a relay only while the
  leader was silent.
"""

import pytest

from support.nodes import get_leader_id, is_node_up
from support.proxy import run_node_behind_proxies
from support.sql import execute_with_retry
from support.waiting import CONDITION_TIMEOUT_SECONDS


@pytest.mark.cluster(engine="embedded", replicas=1, certifiers=3, settings={"certifier.election_timeout_ms": 3000})
def test_dispatcher_reaches_only_leader(cluster):
    # The long election timeout keeps the leader on a loaded machine. With another leader, the script passes.
    cluster.retry_transaction("CREATE TABLE orders (id int PRIMARY KEY)")
    leader_id = get_leader_id(cluster)
    stopped_id, unreachable_id = sorted({"certifier-1", "certifier-2", "certifier-3"} - {leader_id})
    with run_node_behind_proxies(cluster, "dispatcher-2", unreachable_id) as proxies:
        cluster.connect_with_retry(dispatcher=2).close()
        cluster.run_command("cluster", "stop-node", stopped_id)
        proxies.block_traffic()
        cluster.retry_transaction("INSERT INTO orders VALUES (1)")
        rows, error = execute_with_retry(cluster, "SELECT count(*) FROM orders", CONDITION_TIMEOUT_SECONDS, dispatcher=2)
        assert rows == [(1,)], (
            f"the read of dispatcher-2 gave rows={rows}, error={error}, is_up={is_node_up(cluster, 'dispatcher-2')}")
