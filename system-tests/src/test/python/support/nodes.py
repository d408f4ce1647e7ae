"""Starts, kills and observes the nodes of a cluster."""

import contextlib
import glob
import os
import re
import shutil
import signal
import urllib.request

from support.waiting import wait_for_result


def read_config(cluster):
    with open(f"{cluster.directory}/lazyrep.toml") as file:
        return file.read()


def read_log(cluster, node_id):
    with open(f"{cluster.directory}/logs/{node_id}.log", errors="replace") as file:
        return file.read()


def get_data_directory(cluster, node_id):
    return f"{cluster.directory}/data/{node_id}"


def get_process_id(cluster, node_id):
    """Returns None unless the node's process runs."""
    with contextlib.suppress(OSError, ValueError):
        with open(f"{cluster.directory}/run/{node_id}.pid") as file:
            process_id = int(file.read())
        with open(f"/proc/{process_id}/cmdline") as file:
            return process_id if cluster.directory in file.read() else None
    return None


def has_server_process(cluster, node_id):
    """Every process of a PostgreSQL server has its working directory in the node's data directory."""
    directory = os.path.realpath(get_data_directory(cluster, node_id))
    for link in glob.glob("/proc/[0-9]*/cwd"):
        with contextlib.suppress(OSError):
            if os.readlink(link).startswith(f"{directory}/"):
                return True
    return False


def has_exited(process_id):
    """A killed process loses its command line first, and its ports and file locks only with its last thread."""
    try:
        with open(f"/proc/{process_id}/status") as file:
            status = file.read()
    except (FileNotFoundError, ProcessLookupError):
        return True
    return "\nState:\tZ" in status and "\nThreads:\t1\n" in status


def kill_nodes(cluster, *node_ids):
    """Returns when the nodes and their PostgreSQL servers have exited."""
    process_ids = list(filter(None, (get_process_id(cluster, node_id) for node_id in node_ids)))
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    wait_for_result(lambda: all(map(has_exited, process_ids))
                    and not any(has_server_process(cluster, node_id) for node_id in node_ids), f"the exit of {node_ids}")


def start_nodes(cluster, *node_ids):
    for node_id in node_ids:
        cluster.run_command("cluster", "start-node", node_id)


def delete_data(cluster, *node_ids):
    for node_id in node_ids:
        shutil.rmtree(get_data_directory(cluster, node_id))


def delete_shared_memory_record(cluster, node_id):
    """Has the effect of a reboot on a stopped certifier."""
    cluster_id = re.search(r'^id = "(\w+)"', read_config(cluster), re.M)[1]
    for path in glob.glob(f"/dev/shm/lazyrep-{cluster_id}-{node_id}"):
        os.remove(path)


def fetch_page(cluster, node_id, path):
    """Returns None unless the node answers with status 200."""
    port = re.search(rf"\[nodes\.{node_id}\][^\[]*?^http_port = (\d+)", read_config(cluster), re.M)[1]
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}{path}", timeout=20) as response:
            return response.read().decode()
    except OSError:
        return None


def is_node_up(cluster, node_id):
    return fetch_page(cluster, node_id, "/health") is not None


def get_metric(cluster, node_id, name):
    """Returns -1 if the node does not answer."""
    match = re.search(rf"^lazyrep_{name}(?:{{.*}})? (\S+)$", fetch_page(cluster, node_id, "/metrics") or "", re.M)
    return float(match[1]) if match else -1


def get_leader_id(cluster):
    return wait_for_result(lambda: [node["id"] for node in cluster.get_status()["nodes"] if node.get("leader")],
                           "a certifier that leads")[0]


def read_metric(http_port, name):
    with urllib.request.urlopen(f"http://127.0.0.1:{http_port}/metrics", timeout=20) as response:
        return float(re.search(rf"^{name}(?:{{.*}})? (\S+)", response.read().decode(), re.M)[1])
