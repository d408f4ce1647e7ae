"""With a corrupt base backup, a new replica copies a damaged one unchecked, and the two outvote the intact one.

Trigger: a page of replica-1 is zeroed, and a bit flips in the only certifier's base backup. A replica is added while
  replica-2 is stopped.
Expected: replica-2 keeps all acknowledged rows.
Former cause: SourceSelector falls back to an unchecked copy of the only peer, and that copy counts as an independent
  vote.
"""

import pathlib

import pytest

from support.backups import FREQUENT_BACKUP_SETTINGS, truncate_log
from support.disks import flip_bit
from support.nodes import get_data_directory, is_node_up, start_nodes
from support.replicas import flush_table
from support.sql import execute_with_retry
from support.waiting import wait_until

ROW_COUNT = 1000
PAGE_BYTES = 8192


@pytest.mark.cluster(dispatchers=1, settings=FREQUENT_BACKUP_SETTINGS)
def test_unchecked_copy_outvotes_intact_replica(cluster):
    cluster.execute("CREATE TABLE orders (id int PRIMARY KEY, label text)")
    cluster.execute("INSERT INTO orders SELECT id, 'order-' || id FROM generate_series(1, %s) id", (ROW_COUNT,))
    if not truncate_log(cluster):
        raise RuntimeError("no base backup was stored")
    cluster.execute("VACUUM (FREEZE, ANALYZE) orders")
    table_path = flush_table(cluster, "replica-1", "public.orders")
    for replica_id in "replica-1", "replica-2":
        cluster.run_command("cluster", "stop-node", replica_id)
    with open(table_path, "r+b") as file:
        file.seek(file.read().rindex(b"order-500") // PAGE_BYTES * PAGE_BYTES)
        file.write(bytes(PAGE_BYTES))
    for path in pathlib.Path(get_data_directory(cluster, "certifier-1"), "backups").rglob("data/PG_VERSION"):
        flip_bit(path, 0)
    start_nodes(cluster, "replica-1")
    # No two replicas agree, so replica-3 may stay without data.
    cluster.run_command("cluster", "add-node", "replica", check=False)
    wait_until(lambda: is_node_up(cluster, "replica-3"), 90)
    start_nodes(cluster, "replica-2")
    wait_until(lambda: is_node_up(cluster, "replica-2"), 90)
    verify_output = cluster.run_command("verify", check=False).stdout
    rows, error = execute_with_retry(cluster, "SELECT count(label), random() FROM orders", 90, replica=2)
    assert error is None and rows[0][0] == ROW_COUNT and "public.orders differs" in verify_output, (
        f"replica-2 returns rows={rows}, error={error} for {ROW_COUNT} acknowledged rows,"
        f" after verify printed: {verify_output}")
