"""An idle node retains no more futures with time.

Trigger: a node of any role runs without clients. It polls its configuration twice a second, in a wait for a future that stays
pending. The control pauses the node.
"""

import re
import subprocess
import time

import pytest

from support.cluster import Cluster
from support.nodes import get_process_id
from support.processes import pause_processes

NODE_IDS = ["certifier-1", "replica-1", "dispatcher-1", "dispatcher-2"]
PAUSED_NODE_ID = "dispatcher-2"
INTERVAL_SECONDS = 30
MAX_GROWTH = 40


def count_live_futures(process_id):
    histogram = subprocess.run(["jcmd", str(process_id), "GC.class_histogram"], check=True, capture_output=True, text=True).stdout
    return sum(int(count) for count in re.findall(r"(\d+) +\d+ +java\.util\.concurrent\.CompletableFuture[ $]", histogram))


@pytest.fixture(scope="module")
def growth_by_node():
    """The growth of each node's live futures and their dependents, in an interval without clients."""
    with Cluster(replicas=1, dispatchers=2) as cluster:
        process_ids = {node_id: get_process_id(cluster, node_id) for node_id in NODE_IDS}
        first_counts = {node_id: count_live_futures(process_id) for node_id, process_id in process_ids.items()}
        with pause_processes([process_ids[PAUSED_NODE_ID]]):
            time.sleep(INTERVAL_SECONDS)
        return {node_id: count_live_futures(process_id) - first_counts[node_id] for node_id, process_id in process_ids.items()}


def test_idle_nodes_retain_no_more_futures(growth_by_node):
    assert max(growth_by_node.values()) <= MAX_GROWTH, f"new live futures after {INTERVAL_SECONDS} s: {growth_by_node}"


def test_control_with_paused_node(growth_by_node):
    assert growth_by_node[PAUSED_NODE_ID] <= MAX_GROWTH
