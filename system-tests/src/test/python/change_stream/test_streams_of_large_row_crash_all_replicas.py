"""Streams of a large row take bounded memory, so the replicas survive and every consumer gets the row.

Trigger: six consumers follow the change stream, and a client stores one bytea value of 48 MB, 1/21 of a replica's heap.
One consumer suffices for small values with a long text, such as the numeric 1e131000. The last replica exited with
OutOfMemoryError, the streams moved to the next one, and so on until the cluster had none.
Cause: a stream took nothing from the memory budget, held the row about ten times, and limited a batch by its binary size.
"""

import concurrent.futures
import contextlib
import hashlib
import pathlib

import psycopg2
import pytest

from support.change_stream import Consumer, create_slot, publish_all_tables
from support.nodes import get_process_id, kill_nodes, read_log, start_nodes
from support.waiting import wait_for_result, wait_until

REPLICA_IDS = ["replica-1", "replica-2", "replica-3"]
SCHEMA = "CREATE TABLE posters (id int PRIMARY KEY, image bytea, numbers numeric[])"
# The period of 1,001 bytes shows a fragment that is lost or repeated.
LARGE_ROW = f"INSERT INTO posters (id, image) VALUES (1, repeat(repeat('x', 1000) || 'y', {(48 << 20) // 1001})::bytea)"
LONG_NUMBERS = "INSERT INTO posters (id, numbers) SELECT i, array_fill(1e131000, '{8}') FROM generate_series(2, 701) i"
# 3,000 bytes in the log, and a text of 400 MB.
OVERSIZED_NUMBERS = "INSERT INTO posters (id, numbers) VALUES (1000, array_fill(1e131000, '{3000}'))"
LARGE_ROW_DIGEST = hashlib.md5(("\\x" + ("78" * 1000 + "79") * ((48 << 20) // 1001)).encode()).hexdigest()
LONG_NUMBERS_DIGEST = hashlib.md5(("{" + ",".join(["1" + "0" * 131000] * 8) + "}").encode()).hexdigest()

pytestmark = pytest.mark.cluster(replicas=len(REPLICA_IDS), dispatchers=1, java_options="-Xmx1g")


class DigestConsumer(Consumer):
    """Keeps only the digest of the large value of each row."""

    def read_change(self, kind, payload):
        _, image, numbers = super().read_change(kind, payload)[2]["N"]
        return hashlib.md5((image or numbers).encode()).hexdigest()


def check_consumers(cluster, consumer_count, insertion, expected_digests):
    with concurrent.futures.ThreadPoolExecutor(consumer_count) as executor, contextlib.ExitStack() as stack:
        slots = [f"consumer_{len(expected_digests)}_{consumer_count}_{index}" for index in range(consumer_count)]
        for slot in slots:
            create_slot(cluster, slot)
        transactions = [executor.submit(stack.enter_context(DigestConsumer(cluster, slot)).read_transaction) for slot in slots]

        cluster.retry_transaction(insertion)

        wait_until(lambda: all(transaction.done() for transaction in transactions)
                   or not any(get_process_id(cluster, node_id) for node_id in REPLICA_IDS), 60)
        assert [node_id for node_id in REPLICA_IDS if "OutOfMemoryError" in read_log(cluster, node_id)] == []
        assert [transaction.result() for transaction in transactions] == [expected_digests] * consumer_count


def has_stream_thread(cluster, node_id):
    for path in pathlib.Path(f"/proc/{get_process_id(cluster, node_id)}/task").glob("*/comm"):
        with contextlib.suppress(OSError):
            if path.read_text().startswith("change-decoder"):
                return True
    return False


def kill_source(cluster, node_ids):
    """Kills the one among `node_ids` that serves a stream, and returns the others."""
    [source_id] = wait_for_result(lambda: [node_id for node_id in node_ids if has_stream_thread(cluster, node_id)], "a stream")
    kill_nodes(cluster, source_id)
    return [node_id for node_id in node_ids if node_id != source_id]


def test_replicas_survive_six_consumers(cluster):
    publish_all_tables(cluster, SCHEMA)
    check_consumers(cluster, 6, LARGE_ROW, [LARGE_ROW_DIGEST])


def test_control_with_one_consumer(cluster):
    publish_all_tables(cluster, SCHEMA)
    check_consumers(cluster, 1, LARGE_ROW, [LARGE_ROW_DIGEST])


def test_replicas_survive_long_numbers(cluster):
    publish_all_tables(cluster, SCHEMA)
    check_consumers(cluster, 1, LONG_NUMBERS, [LONG_NUMBERS_DIGEST] * 700)
    with pytest.raises(psycopg2.errors.OutOfMemory):
        check_consumers(cluster, 1, OVERSIZED_NUMBERS, [])


def test_other_replica_completes_row_and_third_is_spared(cluster):
    publish_all_tables(cluster, SCHEMA)
    create_slot(cluster)
    with DigestConsumer(cluster) as consumer:
        # The consumer reads nothing yet, so the stream stops inside the row.
        cluster.retry_transaction(LARGE_ROW)
        wait_for_result(lambda: cluster.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'ClientWrite'"), "a full socket")
        remaining_ids = kill_source(cluster, REPLICA_IDS)
        assert consumer.read_transaction() == [LARGE_ROW_DIGEST]

        start_nodes(cluster, *set(REPLICA_IDS) - set(remaining_ids))
        for replica in range(1, len(REPLICA_IDS) + 1):
            cluster.wait_for_replica(replica)
        [spared_id] = kill_source(cluster, kill_source(cluster, REPLICA_IDS))
        with pytest.raises(psycopg2.errors.CannotConnectNow, match="have failed at the same position"):
            consumer.read_transaction()
        assert not has_stream_thread(cluster, spared_id)
