"""A sequence whose drop an operator has skipped keeps its position.

Trigger: replica-1 applies a transaction with DROP TABLE that replica-2 cannot apply. The operator stops replica-1 and runs
`skip-version --without`, as docs/operations.md says, so the table stays. Later the cluster takes a base backup and drops over
1,024 other sequences, which each TRUNCATE ... RESTART IDENTITY also does.
"""

from support.backups import FREQUENT_BACKUP_SETTINGS, trigger_backup
from support.cluster import Cluster
from support.nodes import start_nodes
from support.replicas import execute_on_server
from support.waiting import wait_until

RETAINED_DROP_COUNT = 1024
DRAW_ID = "INSERT INTO orders DEFAULT VALUES RETURNING id"


def drop_other_sequences(cluster):
    """Each restart replaces the counters of all eight sequences."""
    columns = ", ".join(f"id{index} serial" for index in range(8))
    cluster.retry_transaction(f"CREATE TABLE staging ({columns})")
    for _ in range(RETAINED_DROP_COUNT // 8 + 2):
        cluster.retry_transaction("TRUNCATE staging RESTART IDENTITY")


def check_sequence_after_skip(skipped_sql):
    with Cluster(dispatchers=1, settings=FREQUENT_BACKUP_SETTINGS | {"backup.interval_kb": 128}) as cluster:
        cluster.retry_transaction("CREATE TABLE orders (id serial); CREATE TABLE items (id int PRIMARY KEY)")
        cluster.retry_transaction("INSERT INTO items VALUES (1); INSERT INTO orders SELECT FROM generate_series(1, 5)")
        cluster.retry_transaction("SELECT id, random() FROM items", replica=2)
        execute_on_server(cluster, "replica-2", "SET TRANSACTION READ WRITE; SET session_replication_role = replica;"
                          " DELETE FROM items; COMMIT")
        cluster.run_command("cluster", "stop-node", "replica-2")
        cluster.retry_transaction(f"UPDATE items SET id = 2; {skipped_sql}")
        version = cluster.get_committed_version()
        cluster.retry_transaction("SELECT id, random() FROM items")
        cluster.run_command("cluster", "stop-node", "replica-1")
        start_nodes(cluster, "replica-2")
        cluster.run_command("skip-version", str(version), "--without=replica-1")
        [(previous_id,)] = cluster.retry_transaction(DRAW_ID)

        assert trigger_backup(cluster)
        drop_other_sequences(cluster)
        wait_until(lambda: not cluster.retry_transaction("SELECT is_called FROM orders_id_seq")[0][0], 3)
        [(next_id,)] = cluster.retry_transaction(DRAW_ID)
        assert next_id > previous_id, f"the serial column returns {next_id} after {previous_id}"


def test_skipped_drop_resets_sequence():
    check_sequence_after_skip("DROP TABLE orders")


def test_control_with_other_skipped_ddl():
    check_sequence_after_skip("ALTER TABLE orders ADD note text")
