"""A skip invalidates the slot of a consumer that has received the skipped version, also if it has not confirmed it.

Trigger: a consumer receives a transaction and disconnects before its next confirmation. An operator skips that version with
`skip-version --without`. The consumer then resumes without a start position, as pg_recvlogical does.
"""

from support.change_stream import Consumer, create_slot, find_stream_error, get_end_lsn, publish_all_tables, wait_until_inactive
from support.cluster import Cluster
from support.nodes import start_nodes
from support.replicas import execute_on_server


def check_slot_after_skip(is_confirmed):
    with Cluster(dispatchers=1, settings={"postgres.shared_buffers_mb": 64}) as cluster:
        publish_all_tables(cluster, "CREATE TABLE items (id int PRIMARY KEY)")
        cluster.retry_transaction("INSERT INTO items VALUES (1)")
        create_slot(cluster)
        cluster.retry_transaction("SELECT id, random() FROM items", replica=2)
        execute_on_server(cluster, "replica-2", "SET TRANSACTION READ WRITE; SET session_replication_role = replica;"
                          " DELETE FROM items; COMMIT")
        cluster.run_command("cluster", "stop-node", "replica-2")
        cluster.retry_transaction("UPDATE items SET id = 2; INSERT INTO items VALUES (3)")
        version = cluster.get_committed_version()
        with Consumer(cluster) as consumer:
            [changes] = consumer.read_transactions(get_end_lsn(cluster))
            if is_confirmed:
                consumer.confirm_commits()
        wait_until_inactive(cluster)
        cluster.run_command("cluster", "stop-node", "replica-1")
        start_nodes(cluster, "replica-2")
        cluster.run_command("skip-version", str(version), "--without=replica-1")
        cluster.retry_transaction("INSERT INTO items VALUES (4)")

        error = find_stream_error(cluster)
        received_rows = [change[2]["N"] for change in changes if "N" in change[2]]
        assert error and error.pgcode == "55000", (
            f"the slot is valid although its consumer has received the skipped rows {received_rows}; error: {error}")


def test_skip_keeps_slot_of_unconfirmed_consumer():
    check_slot_after_skip(is_confirmed=False)


def test_control_with_confirmed_version():
    check_slot_after_skip(is_confirmed=True)
