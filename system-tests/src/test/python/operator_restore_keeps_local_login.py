#!/usr/bin/python3
"""A restored cluster accepts the login of a role that existed only on one attached server.

Class: other. Promise: a role that is created directly on a server is not replicated (docs/operations.md).
Trigger: a base backup is taken while the server has the role. The operator drops the role before `backup`.
Cause: the base backup is a physical image, and the log lacks the local DROP ROLE.
Control: the role is dropped before the base backup.
"""

import psycopg2

from attached_support import attach_server
from harness import PASSWORD, Cluster, run_reproducer, wait_for_result
from operator_support import BACKUP_SETTINGS, execute_on_server, grow_log, has_base_backup

SETTINGS = {"postgres.shared_buffers_mb": 64}


def change_local_role(cluster, statement):
    execute_on_server(cluster, "replica-1", f"SET TRANSACTION READ WRITE; {statement}; COMMIT")


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1, settings=SETTINGS | BACKUP_SETTINGS) as cluster:
        backup_directory = f"{cluster.work_directory}/backup"
        with attach_server(cluster, {}):
            change_local_role(cluster, f"CREATE ROLE monitor LOGIN PASSWORD '{PASSWORD}'")
            if is_control:
                change_local_role(cluster, "DROP ROLE monitor")
            grow_log(cluster)
            http_port = cluster.get_node("certifier-1")["http_port"]
            wait_for_result(lambda: has_base_backup(http_port), "a base backup")
            change_local_role(cluster, "DROP ROLE IF EXISTS monitor")
            cluster.run_command("backup", "--to", backup_directory)
        cluster.run_command("cluster", "down")
        with Cluster(launcher, port + 200, replicas=1, dispatchers=1, settings=SETTINGS) as target:
            target.run_command("restore", "--from", backup_directory)
            target.wait_for_replica(1)
            try:
                target.connect(user="monitor").close()
            except psycopg2.OperationalError as error:
                return True, f"the login failed: {error}"
            return False, "the restored cluster accepted the login of monitor"


run_reproducer(reproduce)
