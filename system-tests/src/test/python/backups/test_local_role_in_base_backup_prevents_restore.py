"""A role that once existed only on an attached server does not make a backup unrestorable.

Trigger: the operator creates `monitor` directly on an attached server, as docs/operations.md allows, and a base backup
  follows. The operator then drops it there, and creates it through a dispatcher, as the README advises.
Expected: `restore` accepts the backup, for which `backup` and `verify` have exited with 0.
Former cause: the image includes local roles, and capture_shared_objects (roles.sql) logged a plain CREATE ROLE, which
  got 42710.
"""

import pytest

from support.attached_server import attach_server
from support.backups import BACKUP_SETTINGS, grow_log, has_base_backup
from support.cluster import Cluster
from support.replicas import execute_on_server
from support.waiting import wait_for_result

SETTINGS = {"postgres.shared_buffers_mb": 64}


@pytest.mark.cluster(replicas=1, dispatchers=1, settings=SETTINGS | BACKUP_SETTINGS)
def test_local_role_in_base_backup_prevents_restore(cluster):
    local_role = "monitor"
    backup_directory = f"{cluster.work_directory}/backup"
    with attach_server(cluster, {}):
        execute_on_server(cluster, "replica-1", f"SET TRANSACTION READ WRITE; CREATE ROLE {local_role} LOGIN; COMMIT")
        grow_log(cluster)
        http_port = cluster.get_node("certifier-1")["http_port"]
        wait_for_result(lambda: has_base_backup(http_port), "a base backup")
        execute_on_server(cluster, "replica-1", f"SET TRANSACTION READ WRITE; DROP ROLE {local_role}; COMMIT")
        cluster.retry_transaction("CREATE SCHEMA monitoring")
        cluster.retry_transaction("CREATE ROLE monitor LOGIN")
        cluster.retry_transaction("INSERT INTO events VALUES ('last')")
        cluster.run_command("verify")
        cluster.run_command("backup", "--to", backup_directory)
    cluster.run_command("cluster", "down")
    with Cluster(replicas=1, dispatchers=1, settings=SETTINGS) as target:
        result = target.run_command("restore", "--from", backup_directory, check=False)
        if result.returncode != 0:
            pytest.fail(f"restore exited with {result.returncode}: {result.stderr[-300:]}")
        rows = target.retry_transaction("SELECT count(*) FROM events")
        assert rows == [(41,)], f"restored row count: {rows}"
