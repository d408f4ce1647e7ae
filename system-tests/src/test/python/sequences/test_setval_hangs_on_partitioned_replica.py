"""setval and txid_current() hang without a limit while their replica cannot reach the certifiers.

Trigger: one of two replicas is partitioned from the certifier, and still answers the dispatcher. Transactions that are
  open there call setval or txid_current(), or read a sequence's last_value.
Expected: each statement ends, with a result or a retryable error, within a few seconds.
Former cause: lazyrep_internal.call_agent waits for the agent's reply, and the agent for the certifiers, with no
  timeout. ReplicaAgent.createHeartbeat reports a replica without a certifier connection as serving.
"""

import threading
import time

from support.cluster import Cluster
from support.proxy import run_node_behind_proxies
from support.sql import begin_on_replica, find_error
from support.waiting import wait_until

STATEMENTS = ["SELECT setval('order_ids', 500)", "SELECT txid_current()", "SELECT last_value FROM ticket_ids"]
MAX_LATENCY_SECONDS = 35


def test_setval_hangs_on_partitioned_replica():
    statements = STATEMENTS
    outcomes = {}

    def run_statement(connection, sql):
        outcomes[sql] = find_error(connection, sql)

    with Cluster(dispatchers=1) as cluster:
        cluster.execute("CREATE TABLE orders (id bigint PRIMARY KEY); CREATE SEQUENCE order_ids; CREATE SEQUENCE ticket_ids")
        with run_node_behind_proxies(cluster, "replica-1", "certifier") as proxies:
            time.sleep(3)
            connections = [begin_on_replica(cluster, "replica-1", "SELECT count(*), random() FROM orders") for _ in statements]
            proxies.block_traffic()
            for arguments in zip(connections, statements):
                threading.Thread(target=run_statement, args=arguments, daemon=True).start()
            wait_until(lambda: len(outcomes) == len(statements), MAX_LATENCY_SECONDS)
            errors = dict(outcomes)
    hung_statements = [sql for sql in statements if sql not in errors]
    assert not hung_statements, f"no reply in {MAX_LATENCY_SECONDS} s: {hung_statements}; errors of the others: {errors}"
