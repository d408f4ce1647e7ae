"""Nodes that cannot reach any certifier are reported as up, and the cluster as healthy.

Trigger: a network partition between the certifier and two nodes, replica-2 and dispatcher-2.
Expected: after 20 s, `/health` of each of the two nodes returns 503, and `status` does not say `ok`.
Former cause: `ReplicaAgent.getStatus` (replica, ReplicaAgent.java) returns `isServing`, which no loss of the writeset
  stream clears, and the lag gauge uses a committed version that only this stream updates. `Dispatcher.getStatus`
  (dispatcher, Dispatcher.java) tests only `hasServingReplica`. `ClusterHealth.assess` does not compare applied versions
  with the committed version.
"""

import contextlib
import json
import re
import subprocess
import time
import urllib.error
import urllib.request

import psycopg2
import pytest

from support.cluster import LAUNCHER
from support.proxy import ProxyGroup
from support.sql import execute
from support.waiting import wait_until

PARTITIONED_NODE_IDS = ("replica-2", "dispatcher-2")


def fetch_page(node, path):
    """Returns the HTTP status code, or None without a connection, and the body."""
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{node['http_port']}{path}", timeout=20) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, ""
    except OSError:
        return None, ""


def list_problems(cluster, nodes):
    problems = []
    # With --dir, status does not wait for nodes that `cluster` has not started.
    status = json.loads(subprocess.check_output(
        [LAUNCHER, "status", "--json", "--config", f"{cluster.directory}/lazyrep.toml"]))
    replica = next(node for node in status["nodes"] if node["id"] == "replica-2")
    lag_versions = status["committed_version"] - (replica["applied_version"] or 0)
    if lag_versions > 10 and replica["state"] == "up":
        gauge = re.search(r"^lazyrep_replica_lag_versions\S* (\S+)", fetch_page(replica, "/metrics")[1], re.M)[1]
        problems.append(f"replica-2 lacks {lag_versions} versions, but it is up, its lag gauge is {gauge}, its"
                        f" /health returns {fetch_page(replica, '/health')[0]}, and the cluster's health is"
                        f" {status['health']} {status['problems']}")
    try:
        cluster.execute("SELECT count(*) FROM orders", dispatcher=2)
    except psycopg2.Error as error:
        if fetch_page(nodes["dispatcher-2"], "/health")[0] == 200:
            problems.append(f"dispatcher-2 has /health 200, but its clients get: {error}")
    return problems


@pytest.mark.cluster(engine="embedded")
def test_health_ok_without_certifiers(cluster):
    with contextlib.ExitStack() as cleanup:
        nodes = {node["id"]: node for node in cluster.get_status()["nodes"]}
        cluster.execute("CREATE TABLE orders (id serial PRIMARY KEY, amount int)")
        certifier_port, proxies = nodes["certifier-1"]["port"], ProxyGroup()
        proxy_port = proxies.add_proxy(certifier_port)
        proxied_config = f"{cluster.directory}/proxied.toml"
        with open(f"{cluster.directory}/lazyrep.toml") as source, open(proxied_config, "w") as target:
            target.write(re.sub(rf"^port = {certifier_port}\b", f"port = {proxy_port}", source.read(), flags=re.M))
        for node_id in PARTITIONED_NODE_IDS:
            cluster.run_command("cluster", "stop-node", node_id)
            process = subprocess.Popen([LAUNCHER, "node", "--config", proxied_config, "--id", node_id],
                                       env=cluster.environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            cleanup.callback(process.wait)
            cleanup.callback(process.kill)
        for node_id in PARTITIONED_NODE_IDS:
            if not wait_until(lambda: fetch_page(nodes[node_id], "/health")[0] == 200, 60):
                raise RuntimeError(f"{node_id} was not up within 60 s of its start with {proxied_config}")
        proxies.block_traffic()
        # On replica-2, which routing can choose until it reports the partition, nextval gets the retryable 57P03.
        with contextlib.closing(cluster.connect(replica=1)) as connection:
            for _ in range(40):
                execute(connection, "INSERT INTO orders (amount) VALUES (1)")
                time.sleep(0.5)
        problems = list_problems(cluster, nodes)
        assert not problems, "; ".join(problems) or "status and /health agree with the state of the nodes"
