"""A certifier that has lost its disk lacks the log before the base backup. A slot reads that from any other one."""

import pytest

from support.backups import FREQUENT_BACKUP_SETTINGS, truncate_log
from support.change_stream import Consumer, create_slot, publish_all_tables
from support.data_loss import CERTIFIER_IDS, SURVIVOR_ID
from support.nodes import delete_data, delete_shared_memory_record, is_node_up, kill_nodes, read_log, start_nodes
from support.waiting import wait_for_result

SETTINGS = FREQUENT_BACKUP_SETTINGS | {"certifier.log_retention_kb": -1, "certifier.snapshot_interval_kb": 64}


@pytest.mark.cluster(replicas=1, certifiers=3, dispatchers=1, settings=SETTINGS)
def test_slot_survives_lost_certifier_disks(cluster):
    publish_all_tables(cluster, "CREATE TABLE items (id int PRIMARY KEY)")
    create_slot(cluster)
    cluster.retry_transaction("INSERT INTO items VALUES (1)")
    assert truncate_log(cluster)
    for node_id in CERTIFIER_IDS[:2]:
        kill_nodes(cluster, node_id)
        delete_data(cluster, node_id)
        delete_shared_memory_record(cluster, node_id)
        start_nodes(cluster, node_id)
        wait_for_result(lambda: is_node_up(cluster, node_id), f"the recovery of {node_id}")
    kill_nodes(cluster, SURVIVOR_ID)
    cluster.retry_transaction("SELECT pg_current_wal_lsn()")

    with Consumer(cluster) as consumer:
        wait_for_result(lambda: "no certifier that answers has version" in read_log(cluster, "dispatcher-1"), "a failed read")
        start_nodes(cluster, SURVIVOR_ID)

        assert consumer.read_transaction()[0][2] == {"N": ("1",)}
