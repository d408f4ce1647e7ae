"""A transaction gets a lower serial id than one that was acknowledged before it began.

Trigger: eight sessions insert concurrently on two replicas.
Expected: as on one server with CACHE 1, ids rise across transactions that do not overlap.
Former cause: SequenceAllocator.lease (replica) serves a busy sequence from a cache of its replica, which lasts for 100
  ms.
"""

import concurrent.futures
import contextlib
import time

from support.cluster import Cluster
from support.sql import retry_transaction

SESSION_COUNT = 8


def test_sequence_order():
    acknowledged_ids = [0] * SESSION_COUNT
    turn = contextlib.nullcontext()

    def insert_orders(index):
        """Returns for each insertion whether its id is lower than one that was acknowledged before."""
        inversions = []
        with contextlib.closing(cluster.connect(replica=1 + index % 2)) as connection:
            while time.monotonic() < deadline:
                with turn:
                    highest_id = max(acknowledged_ids)
                    [(new_id,)] = retry_transaction(connection, "INSERT INTO orders DEFAULT VALUES RETURNING id")
                    acknowledged_ids[index] = new_id
                inversions.append(new_id < highest_id)
        return inversions

    with Cluster(dispatchers=1) as cluster:
        cluster.execute("CREATE TABLE orders (id bigserial PRIMARY KEY)")
        deadline = time.monotonic() + 10
        with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
            results = sum(executor.map(insert_orders, range(SESSION_COUNT)), [])
    assert not any(results), f"{sum(results)} of {len(results)} ids are lower than an id acknowledged earlier"
