"""Temporary objects that outlive their session make committed DDL fail in replay, on every replica.

Trigger: a session has a temporary view on a table while a base backup is taken. The session ends normally. A later
  transaction alters a column of that table and inserts a row. Then the replicas lose their disks.
Expected: the replicas restore the backup, replay the log and serve all acknowledged rows.
Former cause: PostgresImage copies the system catalogs with the rows of all temporary objects, and PostgreSQL removes
  those only when a backend reuses the pg_temp_N schema (autovacuum removes only tables). Nothing drops them at the
  start of the engine (SchemaInstaller.installObjects, activate.sql). SchemaChangeApplier.terminateDependents can only
  terminate live backends of the pool.
"""

import time

import pytest

from support.backups import FREQUENT_BACKUP_SETTINGS, truncate_log
from support.nodes import delete_data, kill_nodes, start_nodes
from support.replicas import execute_on_server
from support.sql import execute, execute_with_retry
from support.waiting import wait_for_result

REPLICA_IDS = ["replica-1", "replica-2"]
VIEW_QUERY = "SELECT oid FROM pg_class WHERE relname = 'report'"


@pytest.mark.cluster(dispatchers=1, settings=FREQUENT_BACKUP_SETTINGS)
def test_orphaned_temporary_object(cluster):
    cluster.execute("CREATE TABLE orders (id int PRIMARY KEY, amount int)")
    cluster.execute("INSERT INTO orders VALUES (1, 10)")
    # Either replica can be the source of the backup.
    sessions = [cluster.connect(replica=number) for number in (1, 2)]
    for session in sessions:
        execute(session, "CREATE TEMPORARY VIEW report AS SELECT sum(amount) FROM orders")
    time.sleep(1)
    if not truncate_log(cluster):
        raise RuntimeError("no base backup was stored")
    for session in sessions:
        session.close()
    wait_for_result(lambda: not any(execute_on_server(cluster, replica_id, VIEW_QUERY) for replica_id in REPLICA_IDS),
                    "the removal of the closed sessions' views")
    cluster.execute("ALTER TABLE orders ALTER amount TYPE bigint; INSERT INTO orders VALUES (2, 20)")
    cluster.execute("INSERT INTO orders VALUES (3, 30)")
    cluster.run_command("verify")

    kill_nodes(cluster, *REPLICA_IDS)
    delete_data(cluster, *REPLICA_IDS)
    start_nodes(cluster, *REPLICA_IDS)

    rows, error = execute_with_retry(cluster, "SELECT id FROM orders ORDER BY id", 75)
    if rows == [(1,), (2,), (3,)]:
        return
    details = {node_id: cluster.get_node(node_id)["detail"] for node_id in REPLICA_IDS}
    pytest.fail(f"75 s after the start: rows={rows}, error={error}, details={details}")
