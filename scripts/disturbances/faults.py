"""Context managers that disturb the nodes of a DisturbedCluster until their block ends."""

import contextlib
import os
import signal
import threading

from support.disks import get_fault_path
from support.nodes import get_process_id, has_exited, is_node_up, start_nodes
from support.processes import list_process_tree, pause_processes
from support.waiting import wait_for_result

# The default period of a Linux CPU quota.
THROTTLE_PERIOD_SECONDS = 0.1
LINK_DELAY_MS = 20
SYNC_DELAY_MS = 30


@contextlib.contextmanager
def signal_nodes(signal_number, cluster, *node_ids):
    """Ends the nodes with `signal_number`, and starts them again afterwards."""
    for node_id in node_ids:
        os.kill(get_process_id(cluster, node_id), signal_number)
    yield
    start_nodes(cluster, *node_ids)


def kill_nodes(cluster, *node_ids):
    return signal_nodes(signal.SIGKILL, cluster, *node_ids)


def stop_nodes(cluster, *node_ids):
    return signal_nodes(signal.SIGTERM, cluster, *node_ids)


@contextlib.contextmanager
def restart_in_turn(cluster, *node_ids):
    """Restarts each node as soon as the previous one is healthy, before the block starts."""
    for node_id in node_ids:
        process_id = get_process_id(cluster, node_id)
        with stop_nodes(cluster, node_id):
            wait_for_result(lambda: has_exited(process_id), f"the exit of {node_id}")
        wait_for_result(lambda: is_node_up(cluster, node_id), f"the start of {node_id}")
    yield


def pause_nodes(cluster, *node_ids):
    return pause_processes([pid for node_id in node_ids for pid in list_process_tree(get_process_id(cluster, node_id))])


@contextlib.contextmanager
def repeat_pauses(create_pause, pause_seconds, run_seconds):
    """Alternates between `pause_seconds` inside the context `create_pause()` and `run_seconds` outside it."""
    stop_event = threading.Event()

    def alternate_states():
        while not stop_event.is_set():
            with create_pause():
                stop_event.wait(pause_seconds)
            stop_event.wait(run_seconds)

    thread = threading.Thread(target=alternate_states)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def throttle_node(cluster, node_id):
    """Pauses the node and its engine for half of each period, as an exhausted CPU quota does."""
    return repeat_pauses(lambda: pause_nodes(cluster, node_id), THROTTLE_PERIOD_SECONDS / 2, THROTTLE_PERIOD_SECONDS / 2)


@contextlib.contextmanager
def delay_links(cluster, node_id):
    """Adds LINK_DELAY_MS to each round trip between the node and another."""
    cluster.set_delays(lambda sender_id, _: LINK_DELAY_MS if sender_id == node_id else 0)
    yield
    cluster.set_delays(lambda *_: 0)


@contextlib.contextmanager
def delay_syncs(cluster, node_id):
    path = get_fault_path(cluster, node_id, "slow")
    with open(path, "wb") as file:
        file.truncate(SYNC_DELAY_MS)
    yield
    os.remove(path)
