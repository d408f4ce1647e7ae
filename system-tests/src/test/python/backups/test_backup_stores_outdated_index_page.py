"""A base backup stores an index page whose last write was lost, and restored replicas miss a row.

Trigger: the primary key's file of one replica returns to its state before an INSERT, and is not cached. That replica is
  the source of the next base backup. Then the replicas lose their disks.
Expected: the restored replicas find the row by its key.
Former cause: the old page has a valid checksum, and the comparison with the second replica reads no index.
"""

import pathlib
import re

import pytest

from support.backups import FREQUENT_BACKUP_SETTINGS, trigger_backup, truncate_log
from support.nodes import delete_data, kill_nodes, read_log, start_nodes
from support.replicas import flush_table
from support.sql import execute_with_retry

REPLICA_IDS = ["replica-1", "replica-2"]


@pytest.mark.cluster(dispatchers=1, settings=FREQUENT_BACKUP_SETTINGS)
def test_backup_stores_outdated_index_page(cluster):
    cluster.execute("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")
    if not truncate_log(cluster):
        raise RuntimeError("no base backup was stored")
    source_number = 3 - int(re.findall(r"taking backup \S+ from replica-(\d)", read_log(cluster, "certifier-1"))[-1])
    source_id = f"replica-{source_number}"
    path = pathlib.Path(flush_table(cluster, source_id, "public.payments_pkey"))
    old_content = path.read_bytes()
    cluster.execute("INSERT INTO payments VALUES (2)")
    cluster.execute("SELECT count(*), now() FROM payments", replica=source_number)
    flush_table(cluster, source_id, "public.payments_pkey")
    cluster.run_command("cluster", "stop-node", source_id)
    path.write_bytes(old_content)
    cluster.run_command("cluster", "up")
    trigger_backup(cluster, 40)

    kill_nodes(cluster, *REPLICA_IDS)
    delete_data(cluster, *REPLICA_IDS)
    start_nodes(cluster, *REPLICA_IDS)
    rows, error = execute_with_retry(cluster, "SET enable_seqscan = off; SELECT id FROM payments WHERE id = 2", 180)
    if rows is None:
        raise RuntimeError(f"no replica was restored: {error}")
    assert rows == [(2,)], f"the lookup by key returned {rows}"
