"""A replica that has been the only user of a sequence must not continue in its cache after another replica's draw.

Trigger: sessions insert on one replica for some seconds. A session on another replica draws, and rolls back.
Expected: the next transaction on the first replica gets a higher id.
"""

import concurrent.futures
import contextlib
import threading
import time

import pytest

from support.cluster import Cluster
from support.sql import execute, retry_transaction

INSERT = "INSERT INTO orders (buyer) VALUES (1) RETURNING id"
LOAD_SESSION_COUNT = 4
ROUND_COUNT = 4
# It exceeds SequenceAllocator.EXCLUSIVE_AFTER.
SOLE_USE_SECONDS = 1.5


def insert_until(cluster, stop):
    with contextlib.closing(cluster.connect(replica=1)) as connection:
        while not stop.is_set():
            retry_transaction(connection, INSERT)


@pytest.mark.parametrize("engine", ["postgres", "embedded"])
def test_exclusive_cache_keeps_order(engine):
    stop = threading.Event()
    with Cluster(engine=engine, dispatchers=1) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.retry_transaction("CREATE TABLE orders (id bigserial PRIMARY KEY, buyer int)")
        owner, other = cluster.connect(replica=1), cluster.connect(replica=2)
        loads = [executor.submit(insert_until, cluster, stop) for _ in range(LOAD_SESSION_COUNT)]
        try:
            for _ in range(ROUND_COUNT):
                time.sleep(SOLE_USE_SECONDS)
                execute(other, "BEGIN")
                [(earlier_id,)] = execute(other, INSERT)
                execute(other, "ROLLBACK")
                [(later_id,)] = retry_transaction(owner, INSERT)
                assert later_id > earlier_id
        finally:
            stop.set()
        for load in loads:
            load.result()
