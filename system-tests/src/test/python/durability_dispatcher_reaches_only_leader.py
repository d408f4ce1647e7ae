"""A dispatcher that reaches the leader, but no majority of certifiers, must keep serving.

Promise: `/health` is the load balancer's check, and a failed follower costs nothing.
Trigger: one follower of three certifiers is stopped, and dispatcher-2's link to the other follower is cut. The same
holds if its links to both followers are cut. The certifiers have a quorum, and dispatcher-1 commits.
Cause: BarrierReader needs the terms of a majority, but CertifierLinks.updateRelay opened a relay only while the leader
was silent.
"""

from durability_support import execute_with_retry, get_leader_id, is_node_up
from harness import CONDITION_TIMEOUT_SECONDS, Cluster, run_reproducer
from history_support import run_node_behind_proxies


def reproduce(launcher, port, is_control):
    # The long election timeout keeps the leader on a loaded machine. With another leader, the script passes.
    with Cluster(launcher, port, engine="embedded", replicas=1, certifiers=3,
                 settings={"certifier.election_timeout_ms": 3000}) as cluster:
        cluster.retry_transaction("CREATE TABLE orders (id int PRIMARY KEY)")
        leader_id = get_leader_id(cluster)
        stopped_id, unreachable_id = sorted({"certifier-1", "certifier-2", "certifier-3"} - {leader_id})
        with run_node_behind_proxies(cluster, "dispatcher-2", unreachable_id) as proxies:
            cluster.connect_with_retry(dispatcher=2).close()
            cluster.run_command("cluster", "stop-node", stopped_id)
            if not is_control:
                proxies.block_traffic()
            cluster.retry_transaction("INSERT INTO orders VALUES (1)")
            rows, error = execute_with_retry(cluster, "SELECT count(*) FROM orders", CONDITION_TIMEOUT_SECONDS, dispatcher=2)
            return rows == [(1,)], (
                f"the read of dispatcher-2 gave rows={rows}, error={error}, is_up={is_node_up(cluster, 'dispatcher-2')}")


run_reproducer(reproduce)
