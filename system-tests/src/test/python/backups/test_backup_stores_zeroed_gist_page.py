"""A base backup stores a zeroed page of a GiST index, and then replaces the intact backup and the log.

Trigger: one page of a GiST index is zeroed on one replica out of two, and is not in its shared buffers (here because of
  a restart). That replica is the source of the next base backup. Then the replicas lose their disks.
Expected: the backup is rejected or has an intact page, and the restored replicas serve all rows.
Former cause: PageVerifier.requireNewPage compares the page with the server's copy, which the server reads from the same
  file unless it is cached. The comparison with the second replica reads no index, and amcheck covers only B-trees.
"""

import re
import time

import pytest

from support.backups import FREQUENT_BACKUP_SETTINGS, trigger_backup, truncate_log
from support.nodes import delete_data, kill_nodes, read_log, start_nodes
from support.replicas import flush_table
from support.sql import execute_with_retry

REPLICA_IDS = ["replica-1", "replica-2"]
PAGE_BYTES = 8192


@pytest.mark.cluster(dispatchers=1, settings=FREQUENT_BACKUP_SETTINGS)
def test_backup_stores_zeroed_gist_page(cluster):
    cluster.execute("CREATE TABLE payments (id int PRIMARY KEY, days int4range)")
    cluster.execute("INSERT INTO payments SELECT generate_series(1, 10), int4range(1, 2)")
    cluster.execute("CREATE INDEX payments_days ON payments USING gist (days)")
    if not truncate_log(cluster):
        raise RuntimeError("no base backup was stored")
    last_source_number = re.findall(r"taking backup \S+ from replica-(\d)", read_log(cluster, "certifier-1"))[-1]
    source_id = f"replica-{3 - int(last_source_number)}"
    path = flush_table(cluster, source_id, "public.payments_days")
    cluster.run_command("cluster", "stop-node", source_id)
    with open(path, "r+b") as file:
        file.write(bytes(PAGE_BYTES))
    cluster.run_command("cluster", "up")
    is_backup_stored = trigger_backup(cluster, 40)
    time.sleep(2)

    kill_nodes(cluster, *REPLICA_IDS)
    delete_data(cluster, *REPLICA_IDS)
    start_nodes(cluster, *REPLICA_IDS)

    execute_with_retry(cluster, "SELECT count(*) FROM filler", 80)
    rows, error = execute_with_retry(
        cluster, "SET enable_seqscan = off; SELECT count(*) FROM payments WHERE days @> 1", 20)
    assert rows == [(10,)], f"is_backup_stored={is_backup_stored}, rows={rows}, error={error}"
