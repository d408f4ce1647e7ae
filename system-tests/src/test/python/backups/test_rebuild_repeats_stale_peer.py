"""A rebuild never ends while a peer is partitioned from the certifiers, although other sources are current.

Trigger: replica-1 is partitioned from the certifier, and the log is truncated past its version. replica-4 then starts
  with an empty disk. Two other replicas and a backup are current.
Expected: replica-4 is rebuilt from a current replica or from the backup.
Former cause: a replica without a certifier connection still offers its image, and an Offer has no version.
  Rebuilder.obtainImage selects the first peer after its own id, and records no unsuccessful source.
"""

import collections
import re

import pytest

from support.backups import FREQUENT_BACKUP_SETTINGS, trigger_backup, truncate_log
from support.nodes import delete_data, is_node_up, kill_nodes, read_log, start_nodes
from support.proxy import run_node_behind_proxies
from support.waiting import CONDITION_TIMEOUT_SECONDS, wait_until


@pytest.mark.cluster(engine="embedded", replicas=4, dispatchers=1, settings=FREQUENT_BACKUP_SETTINGS)
def test_rebuild_repeats_stale_peer(cluster):
    with run_node_behind_proxies(cluster, "replica-1", "certifier") as proxies:
        cluster.execute("CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
        cluster.execute("SELECT id FROM seats", replica=1)
        proxies.block_traffic()
        if not (truncate_log(cluster) and trigger_backup(cluster)):
            print(read_log(cluster, "certifier-1")[-3000:])
            raise RuntimeError("no base backup was stored")
        kill_nodes(cluster, "replica-4")
        delete_data(cluster, "replica-4")
        start_nodes(cluster, "replica-4")
        is_up = wait_until(lambda: is_node_up(cluster, "replica-4"), 2 * CONDITION_TIMEOUT_SECONDS)
        copy_counts = collections.Counter(re.findall(r"copying the data from (\S+)", read_log(cluster, "replica-4")))
        assert is_up, f"replica-4: is_up={is_up}, copies by source: {dict(copy_counts)}"
