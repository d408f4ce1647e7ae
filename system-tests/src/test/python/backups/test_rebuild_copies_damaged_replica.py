"""A new replica copies a damaged one, and the two then outvote and destroy the only intact replica.

Trigger: one disk fault that PostgreSQL cannot detect, here a page of zeros on replica-1, and then `cluster add-node` or
  a disk replacement before the next comparison.
Expected: after `verify`, every replica has all acknowledged rows, or at least the intact one keeps them.
Former cause: `Rebuilder.obtainImage` (replica, rebuild/Rebuilder.java) copies one peer without the comparison with a
  second replica that `BackupJob` makes. `ChecksumComparison.findOutvotedReplicas` (cli) and `BackupJob.resolveMismatch`
  (certifier) then count the copy as an independent vote, and `RebuildFiles.removeOldData` deletes the outvoted data.
"""

import pytest

from support.backups import BACKUP_SETTINGS, grow_log, has_base_backup
from support.replicas import flush_table
from support.waiting import wait_until

ROW_COUNT = 1000
PAGE_BYTES = 8192


def add_replica(cluster):
    cluster.run_command("cluster", "add-node", "replica")
    cluster.run_command("cluster", "up", "--timeout=60", check=False)


@pytest.mark.cluster(dispatchers=1, settings=BACKUP_SETTINGS)
def test_rebuild_copies_damaged_replica(cluster):
    cluster.execute("CREATE TABLE orders (id int PRIMARY KEY, label text)")
    cluster.execute("INSERT INTO orders SELECT id, 'order-' || id FROM generate_series(1, %s) id", (ROW_COUNT,))
    grow_log(cluster)
    http_port = cluster.get_node("certifier-1")["http_port"]
    if not wait_until(lambda: has_base_backup(http_port), 60):
        raise RuntimeError("no base backup was stored within 60 s")
    # The WAL after the checkpoint then has no image of the page, which a recovery would restore.
    cluster.execute("VACUUM (FREEZE, ANALYZE) orders")
    table_path = flush_table(cluster, "replica-1", "public.orders")
    cluster.run_command("cluster", "stop-node", "replica-1")
    with open(table_path, "r+b") as file:
        # The first pages can be empty, because the origin rolls a transaction back before it applies it.
        file.seek(file.read().rindex(b"order-500") // PAGE_BYTES * PAGE_BYTES)
        file.write(bytes(PAGE_BYTES))
    cluster.run_command("cluster", "up")
    add_replica(cluster)
    verify_output = cluster.run_command("verify", "--timeout=20", check=False).stdout
    cluster.run_command("cluster", "up", "--timeout=60", check=False)
    row_counts = [cluster.retry_transaction("SELECT count(label), random() FROM orders", replica=replica)[0][0]
                  for replica in (1, 2, 3)]
    assert row_counts[1] == ROW_COUNT, (
        f"the replicas have {row_counts} of {ROW_COUNT} acknowledged rows,"
        f" after verify printed: {verify_output}")
