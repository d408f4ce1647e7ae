"""Stalls one disk or link of a loaded cluster, without an error or a closed connection.

`check_stall` requires that each statement ends within 30 s with success or a documented error, that the healthy nodes
commit and store a backup during the stall, and that afterwards all nodes are up and hold every acknowledged row.
"""

import collections
import contextlib
import itertools
import os
import pathlib
import tempfile
import threading
import time

import psycopg2

from support.backups import FREQUENT_BACKUP_SETTINGS
from support.cluster import Cluster
from support.disks import enable_disk_faults, get_fault_path
from support.nodes import get_leader_id, get_metric, is_node_up
from support.proxy import run_node_behind_proxies
from support.replicas import write_postgres_wrapper
from support.sql import execute, execute_with_retry
from support.waiting import CONDITION_TIMEOUT_SECONDS, wait_until

CERTIFIER_IDS = ["certifier-1", "certifier-2", "certifier-3"]
REPLICA_IDS = ["replica-1", "replica-2", "replica-3"]
MAX_LATENCY_SECONDS = 30
MIN_STALL_SECONDS = 35
DOCUMENTED_ERRORS = {"40001", "57P03", "08007"}
INSERT = "INSERT INTO orders (id, note) VALUES (%(id)s, %(note)s)"
TRANSACTIONS = [
    [INSERT],
    ["BEGIN", "SELECT count(*) FROM orders", INSERT, "COMMIT"],
    ["BEGIN", "SELECT * FROM shows FOR UPDATE", INSERT, "COMMIT"],
    ["SELECT count(*) FROM orders"],
]


class Load:
    """One client for each of TRANSACTIONS."""

    def __init__(self, cluster):
        self.order_ids, self.stop_event = itertools.count(), threading.Event()
        self.acknowledged_ids, self.latencies, self.errors = [], [], []
        self.success_counts = [0] * len(TRANSACTIONS)
        self.threads = [threading.Thread(target=self.run_client, args=(index, cluster.connect_with_retry()), daemon=True)
                        for index in range(len(TRANSACTIONS))]
        for thread in self.threads:
            thread.start()

    def run_statement(self, connection, sql, parameters=None):
        start_time = time.monotonic()
        try:
            execute(connection, sql, parameters)
            return True
        except psycopg2.Error as error:
            self.errors.append(error.pgcode or str(error))
            return False
        finally:
            self.latencies.append(time.monotonic() - start_time)

    def run_client(self, index, connection):
        while not connection.closed and not self.stop_event.wait(0.1):
            parameters = {"id": next(self.order_ids), "note": os.urandom(1000).hex()}
            if all(self.run_statement(connection, sql, parameters) for sql in TRANSACTIONS[index]):
                self.success_counts[index] += 1
                if INSERT in TRANSACTIONS[index]:
                    self.acknowledged_ids.append(parameters["id"])
            else:
                self.run_statement(connection, "ROLLBACK")

    def add_fixed_client(self, connection):
        """Adds a client that cannot avoid the stalled replica. Its row lock needs a WAL flush there."""
        def lock_seat():
            while not self.stop_event.wait(0.5):
                self.run_statement(connection, "SELECT * FROM seats FOR UPDATE; INSERT INTO holds VALUES (1)")

        self.threads.append(threading.Thread(target=lock_seat, daemon=True))
        self.threads[-1].start()

    def wait_for_each_client(self):
        """Returns whether each client completes a transaction that begins after this call."""
        previous_counts = list(self.success_counts)
        return wait_until(lambda: all(count > previous + 1 for count, previous in zip(self.success_counts, previous_counts)),
                          CONDITION_TIMEOUT_SECONDS)

    def stop_clients(self):
        """Returns whether all clients have ended."""
        self.stop_event.set()
        return wait_until(lambda: not any(thread.is_alive() for thread in self.threads), MAX_LATENCY_SECONDS)


def create_cluster(settings=None):
    return Cluster(replicas=3, certifiers=3, dispatchers=1,
                   settings=FREQUENT_BACKUP_SETTINGS | (settings or {}))


def find_node_id(cluster, name):
    """Resolves "leader" and "follower". The latter is the one that takes the backups."""
    leader_id = get_leader_id(cluster)
    return {"leader": leader_id, "follower": min(set(CERTIFIER_IDS) - {leader_id})}.get(name, name)


def wait_for_backup(cluster):
    """Returns whether a backup is logged that includes the commits up to now."""
    def read_maximum(name):
        return max(get_metric(cluster, node_id, name) for node_id in CERTIFIER_IDS)

    version = read_maximum("certifier_committed_version")
    return wait_until(lambda: read_maximum("certifier_retained_version") > version, CONDITION_TIMEOUT_SECONDS, 1)


def check_stall(cluster, start_stall, end_stall, unhealthy_id=None):
    """The node `unhealthy_id` must fail its health check during the stall."""
    execute_with_retry(cluster, "CREATE TABLE orders (id int PRIMARY KEY, number bigserial, note text);"
                       "CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1);"
                       "CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1);"
                       "CREATE TABLE holds (seat_id int)", 60)
    load = Load(cluster)
    if unhealthy_id in REPLICA_IDS:
        load.add_fixed_client(cluster.connect_with_retry(replica=REPLICA_IDS.index(unhealthy_id) + 1))
    checks = {"commits before the stall": load.wait_for_each_client()}
    start_stall()
    try:
        end_time = time.monotonic() + MIN_STALL_SECONDS
        checks["backup during the stall"] = wait_for_backup(cluster)
        time.sleep(max(0, end_time - time.monotonic()))
        checks["commits during the stall"] = load.wait_for_each_client()
        if unhealthy_id:
            checks["health reports the stall"] = not is_node_up(cluster, unhealthy_id)
    finally:
        end_stall()

    checks["clients end"] = load.stop_clients()
    checks["latency"] = max(load.latencies) < MAX_LATENCY_SECONDS
    checks["errors"] = set(load.errors) <= DOCUMENTED_ERRORS
    checks["recovery"] = wait_until(lambda: all(is_node_up(cluster, node_id) for node_id in CERTIFIER_IDS + REPLICA_IDS),
                                    CONDITION_TIMEOUT_SECONDS, 1)
    for number, replica_id in enumerate(REPLICA_IDS, 1):
        rows, _ = execute_with_retry(cluster, "SELECT id FROM orders", 30, replica=number)
        checks[f"rows of {replica_id}"] = rows is not None and {row[0] for row in rows} >= set(load.acknowledged_ids)
    failed_checks = [name for name, has_passed in checks.items() if not has_passed]
    assert not failed_checks, (
        f"failed_checks={failed_checks}, success_counts={load.success_counts}, longest statement "
        f"{max(load.latencies):.1f} s, errors={dict(collections.Counter(load.errors))}")


def check_disk_stall(name):
    """Blocks each sync of the node `name` and of its PostgreSQL server."""
    with contextlib.ExitStack() as stack:
        bin_directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
        write_postgres_wrapper(bin_directory)
        cluster = stack.enter_context(create_cluster({"postgres.bin_directory": bin_directory}))
        (bin_directory / "disk_faults.so").symlink_to(f"{cluster.work_directory}/disk_faults.so")
        enable_disk_faults(cluster, *([name] if name in REPLICA_IDS else CERTIFIER_IDS))
        node_id = find_node_id(cluster, name)
        fault_path = pathlib.Path(get_fault_path(cluster, node_id, "stall"))
        if node_id in REPLICA_IDS:
            pathlib.Path(cluster.work_directory, f"stall-{cluster.get_node(node_id)['engine_pid']}").symlink_to(fault_path)
        check_stall(cluster, fault_path.touch, fault_path.unlink, node_id)


def check_link_stall(source_name, target_name):
    """Delays all bytes of the connections that the node `source_name` opens to `target_name`."""
    with create_cluster() as cluster:
        source_id, target = find_node_id(cluster, source_name), find_node_id(cluster, target_name)
        with run_node_behind_proxies(cluster, source_id, target) as proxies:
            start_stall = proxies.block_traffic
            check_stall(cluster, start_stall, proxies.resume_traffic)
