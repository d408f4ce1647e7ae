"""A leader whose disk stops answering keeps its leadership, and all commits stop with it.

Requires gcc.
Trigger: default settings, three certifiers. Each fsync of the leader blocks, as on a hung network volume. The other two
  certifiers are healthy. Clients write 120 MB in rows of 100 KB, and then small rows.
Expected: the two healthy certifiers keep committing, or elect a leader, within seconds.
Former cause: CertifierService.limitUnwrittenBytes pauses the delivery of entries above 64 + 16 MB of unwritten
  writesets, but gives up the leadership only after a write error, not after a write that never returns. Heartbeats
  continue.
"""

import collections
import itertools
import os
import pathlib
import threading
import time

import psycopg2
import pytest

from support.disks import enable_disk_faults, get_fault_path
from support.nodes import get_leader_id
from support.sql import execute

CERTIFIER_IDS = ["certifier-1", "certifier-2", "certifier-3"]
CLIENT_COUNT = 4
LARGE_UPDATE_COUNT = 1200
STALL_SECONDS = 75
MAX_GAP_SECONDS = 20


def update_rows(client_id, connection, update_numbers, stop_event, commit_times, error_counts):
    while not stop_event.wait(0.005):
        try:
            content = os.urandom(50_000 if next(update_numbers) < LARGE_UPDATE_COUNT else 8).hex()
            execute(connection, "UPDATE documents SET content = %s WHERE id = %s", (content, client_id))
            commit_times.append(time.monotonic())
        except psycopg2.Error as error:
            error_counts[error.pgcode] += 1
            if connection.closed:
                return


@pytest.mark.cluster(engine="embedded", replicas=1, certifiers=3, dispatchers=1)
def test_leader_disk_stall(cluster):
    enable_disk_faults(cluster, *CERTIFIER_IDS)
    cluster.retry_transaction("CREATE TABLE documents (id int PRIMARY KEY, content text)")
    for client_id in range(CLIENT_COUNT):
        cluster.retry_transaction("INSERT INTO documents VALUES (%s, '')", (client_id,))
    connections = [cluster.connect_with_retry() for _ in range(CLIENT_COUNT)]
    leader_id = get_leader_id(cluster)
    target_id = leader_id
    fault_path = get_fault_path(cluster, target_id, "stall")
    start_time = time.monotonic()
    pathlib.Path(fault_path).touch()
    stop_event, commit_times, error_counts = threading.Event(), [], collections.Counter()
    arguments = (itertools.count(), stop_event, commit_times, error_counts)
    for client_id, connection in enumerate(connections):
        threading.Thread(target=update_rows, args=(client_id, connection, *arguments), daemon=True).start()
    time.sleep(STALL_SECONDS)
    times = sorted([start_time, time.monotonic(), *(value for value in commit_times if value > start_time)])
    status = cluster.get_status()
    stop_event.set()
    os.remove(fault_path)

    gap_seconds = max(later - earlier for earlier, later in zip(times, times[1:]))
    leader_ids = [node["id"] for node in status["nodes"] if node.get("leader")]
    assert gap_seconds < MAX_GAP_SECONDS, (
        f"the disk of {target_id} stalled for {STALL_SECONDS} s: commit_count={len(times) - 2}, "
        f"longest gap {gap_seconds:.1f} s, errors={dict(error_counts)}, leader before={leader_id}, "
        f"after={leader_ids}, health={status['health']}")
