#!/usr/bin/python3
"""A role that once existed only on an attached server does not make a backup unrestorable (O19, O20, G1).

Trigger: the operator creates `monitor` directly on an attached server, as docs/operations.md allows, and a base backup
  follows. The operator then drops it there, and creates it through a dispatcher, as the README advises. The control
  gives the local role another name.
Expected: `restore` accepts the backup, for which `backup` and `verify` have exited with 0.
Cause: the image includes local roles, and capture_shared_objects (roles.sql) logged a plain CREATE ROLE, which got 42710.
"""

from attached_support import attach_server
from harness import Cluster, run_reproducer, wait_for_result
from operator_support import BACKUP_SETTINGS, execute_on_server, grow_log, has_base_backup

SETTINGS = {"postgres.shared_buffers_mb": 64}


def reproduce(launcher, port, is_control):
    local_role = "observer" if is_control else "monitor"
    with Cluster(launcher, port, replicas=1, dispatchers=1, settings=SETTINGS | BACKUP_SETTINGS) as cluster:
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
        with Cluster(launcher, port + 200, replicas=1, dispatchers=1, settings=SETTINGS) as target:
            result = target.run_command("restore", "--from", backup_directory, check=False)
            if result.returncode != 0:
                return False, f"restore exited with {result.returncode}: {result.stderr[-300:]}"
            rows = target.retry_transaction("SELECT count(*) FROM events")
            return rows == [(41,)], f"restored row count: {rows}"


run_reproducer(reproduce)
