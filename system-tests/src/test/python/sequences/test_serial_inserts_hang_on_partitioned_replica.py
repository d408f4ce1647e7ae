"""Inserts into a table with a serial key hang without a limit while one replica cannot reach the certifiers.

Trigger: one of three replicas is cut off from the certifiers, and still answers the dispatchers. The certifiers, the
  dispatchers and two replicas are healthy. The clients insert into a table with a bigserial key.
Expected: each INSERT runs on another replica, or gets a retryable error within a few seconds.
Former cause: nextval makes the replica ask the certifiers (SequenceAllocator.leaseUncached and fetchCache in
  replica/sequence), with no timeout. Its LockCall.Claim has ended the hedging (HedgedExecution.onLockCall), and
  ReplicaAgent.createHeartbeat reports a replica without a certifier connection as serving.
"""

import threading
import time

import psycopg2
import pytest

from support.proxy import run_node_behind_proxies
from support.sql import begin_on_replica, execute

CLIENT_COUNT = 4
PARTITION_SECONDS = 45
MAX_LATENCY_SECONDS = 20


@pytest.mark.cluster(replicas=3, certifiers=3)
def test_serial_inserts_hang_on_partitioned_replica(cluster):
    cluster.execute("CREATE TABLE orders (id bigserial PRIMARY KEY)")
    with run_node_behind_proxies(cluster, "replica-1", "certifier") as proxies:
        stop_event, latencies = threading.Event(), []

        def insert_orders(connection):
            while not stop_event.wait(0.3):
                start_time = time.monotonic()
                try:
                    execute(connection, "INSERT INTO orders VALUES (DEFAULT)")
                except psycopg2.Error as error:
                    print(f"INSERT failed with {error.pgcode}")
                latencies.append(time.monotonic() - start_time)
                execute(connection, "ROLLBACK")

        time.sleep(3)
        connections = [cluster.connect(1 + index % 2) for index in range(CLIENT_COUNT - 1)]
        connections.append(begin_on_replica(cluster, "replica-1", "SELECT count(*) FROM orders"))
        threads = [threading.Thread(target=insert_orders, args=(connection,)) for connection in connections]
        proxies.block_traffic()
        for thread in threads:
            thread.start()
        time.sleep(PARTITION_SECONDS)
        answered_count = len(latencies)
        stop_event.set()
        proxies.resume_traffic()
        for thread in threads:
            thread.join(30)
    hung_count = sum(latency > MAX_LATENCY_SECONDS for latency in latencies) + sum(thread.is_alive() for thread in threads)
    assert not hung_count, (
        f"{hung_count} of {CLIENT_COUNT} clients waited over {MAX_LATENCY_SECONDS} s (longest "
        f"{max(latencies):.1f} s); {answered_count} answers in {PARTITION_SECONDS} s of partition")
