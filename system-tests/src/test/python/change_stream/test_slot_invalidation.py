"""A slot whose stream would have a gap, or could have had changes that are undone, gives a clear error."""

import time

import pytest

from support.backups import BACKUP_SETTINGS, FREQUENT_BACKUP_SETTINGS, trigger_backup, truncate_log
from support.change_stream import (Consumer, create_slot, find_stream_error, get_end_lsn, publish_all_tables, read_rows,
                                   wait_until_inactive)
from support.data_loss import CERTIFIER_IDS, SURVIVOR_ID, accept_second_data_loss
from support.nodes import delete_data, delete_shared_memory_record, get_metric, kill_nodes, start_nodes
from support.replicas import execute_on_server
from support.waiting import wait_for_result

SCHEMA = "CREATE TABLE items (id int PRIMARY KEY)"


def check_invalidation(cluster, cause, slot="consumer"):
    error = wait_for_result(lambda: find_stream_error(cluster, slot=slot), "the invalidation")
    assert (error.pgcode, cause in error.diag.message_detail) == ("55000", True), error
    assert cluster.execute("SELECT wal_status FROM pg_replication_slots WHERE slot_name = %s", (slot,)) == [("lost",)]
    wait_for_result(lambda: any(cause in problem for problem in cluster.get_status()["problems"]), "the problem in status")


@pytest.mark.cluster(replicas=1, dispatchers=1, settings={"dispatcher.slot_retention_ms": 1000})
def test_retention_invalidates_slot(cluster):
    publish_all_tables(cluster, SCHEMA)
    create_slot(cluster)
    cluster.execute("INSERT INTO items VALUES (1)")
    wait_for_result(lambda: cluster.execute("SELECT FROM pg_replication_slots WHERE wal_status = 'lost'"), "the retention's end")
    check_invalidation(cluster, "dispatcher.slot_retention_ms")
    assert get_metric(cluster, "certifier-1", "certifier_slot_invalid") == 1


@pytest.mark.cluster(replicas=1, dispatchers=1, settings=FREQUENT_BACKUP_SETTINGS)
def test_truncation_invalidates_slot(cluster):
    publish_all_tables(cluster, SCHEMA)
    create_slot(cluster)
    assert truncate_log(cluster)
    check_invalidation(cluster, "the cluster no longer has version")


@pytest.mark.cluster(replicas=1, dispatchers=1,
                     settings=BACKUP_SETTINGS | {"certifier.log_retention_kb": -1, "certifier.log_retention_ms": 2000})
def test_slot_retains_log(cluster):
    publish_all_tables(cluster, f"{SCHEMA}; CREATE TABLE filler (content text)")
    create_slot(cluster)
    cluster.execute("INSERT INTO items VALUES (1)")
    for _ in range(3):
        cluster.execute("INSERT INTO filler VALUES (repeat('x', 20000))")
        assert trigger_backup(cluster)
        # Without the slot, this makes the older versions expire.
        time.sleep(4)
    assert read_rows(cluster)[0] == [("1",)]


@pytest.mark.cluster(replicas=1, certifiers=3, dispatchers=1)
def test_accepted_data_loss_invalidates_slot(cluster):
    publish_all_tables(cluster, SCHEMA)
    create_slot(cluster)
    wait_for_result(lambda: get_metric(cluster, SURVIVOR_ID, "certifier_slot_active") == 0, "the slot at the survivor")
    kill_nodes(cluster, *CERTIFIER_IDS)
    for node_id in "certifier-1", "certifier-2":
        delete_data(cluster, node_id)
        delete_shared_memory_record(cluster, node_id)
    accept_second_data_loss(cluster)
    cluster.retry_transaction("INSERT INTO items VALUES (1)")
    check_invalidation(cluster, "accepted data loss")


@pytest.mark.cluster(replicas=2, dispatchers=1, settings={"postgres.shared_buffers_mb": 64})
def test_skipped_version_is_omitted_or_invalidates_slot(cluster):
    publish_all_tables(cluster, SCHEMA)
    for slot in "consumer", "behind":
        create_slot(cluster, slot)
    cluster.retry_transaction("INSERT INTO items VALUES (1)")
    cluster.retry_transaction("SELECT id, random() FROM items", replica=2)
    execute_on_server(cluster, "replica-2", "SET TRANSACTION READ WRITE; SET session_replication_role = replica;"
                      " DELETE FROM items; COMMIT")
    cluster.run_command("cluster", "stop-node", "replica-2")
    cluster.retry_transaction("UPDATE items SET id = 2")
    version = cluster.get_committed_version()
    with Consumer(cluster) as consumer:
        assert len(consumer.read_transactions(get_end_lsn(cluster))) == 2
    cluster.run_command("cluster", "stop-node", "replica-1")
    start_nodes(cluster, "replica-2")
    cluster.run_command("skip-version", str(version), "--without=replica-1")
    cluster.retry_transaction("INSERT INTO items VALUES (3)")

    assert read_rows(cluster, slot="behind") == [[("1",)], [("3",)]]
    wait_until_inactive(cluster)
    assert find_stream_error(cluster, start_lsn=consumer.commit_lsn).pgcode == "55000"
    check_invalidation(cluster, "skipped a version")
