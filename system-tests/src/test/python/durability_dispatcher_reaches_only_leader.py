"""A dispatcher that reaches the leader, but no majority of certifiers, refuses every client while it is reported as up.

Promise: `/health` is the load balancer's check, and a failed follower costs nothing.
Trigger: one follower of three certifiers is stopped, and dispatcher-2's link to the other follower is cut. The same
holds if its links to both followers are cut. The certifiers have a quorum, and dispatcher-1 commits.
Cause: BarrierReader needs the terms of a majority, but CertifierLinks.updateRelay opens a relay only while the leader
is silent, and `hasLeaderContact`, which decides the node's state, ignores the followers.
"""

import time

import psycopg2

from durability_support import get_leader_id, is_node_up
from harness import Cluster, execute, run_reproducer
from history_support import run_node_behind_proxies

PARTITION_SECONDS = 20


def reproduce(launcher, port, is_control):
    # The long election timeout keeps the leader on a loaded machine. With another leader, the script passes.
    with Cluster(launcher, port, engine="embedded", replicas=1, certifiers=3,
                 settings={"certifier.election_timeout_ms": 3000}) as cluster:
        cluster.retry_transaction("CREATE TABLE orders (id int PRIMARY KEY)")
        leader_id = get_leader_id(cluster)
        stopped_id, unreachable_id = sorted({"certifier-1", "certifier-2", "certifier-3"} - {leader_id})
        with run_node_behind_proxies(cluster, "dispatcher-2", unreachable_id) as proxies:
            connection = cluster.connect_with_retry(dispatcher=2)
            cluster.run_command("cluster", "stop-node", stopped_id)
            if not is_control:
                proxies.block_traffic()
            deadline, outcomes = time.monotonic() + PARTITION_SECONDS, []
            while time.monotonic() < deadline:
                try:
                    execute(connection, "SELECT count(*) FROM orders")
                    outcomes.append("ok")
                    time.sleep(1)
                except psycopg2.Error as error:
                    outcomes.append(error.pgcode)
            cluster.retry_transaction("INSERT INTO orders VALUES (1)")
            is_up = is_node_up(cluster, "dispatcher-2")
            return outcomes[-1] == "ok" or not is_up, (
                f"the reads of dispatcher-2 during {PARTITION_SECONDS} s: {outcomes}; its /health is {200 if is_up else 503}")


run_reproducer(reproduce)
