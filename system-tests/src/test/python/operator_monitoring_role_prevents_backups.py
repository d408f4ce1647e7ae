#!/usr/bin/python3
"""A monitoring role on one attached server fails every base backup.

Class: other broken promise. Promise: L11 (the log is truncated).
Trigger: the operator creates a role for a metrics exporter, in the database postgres of an attached server. It owns
  nothing in the replicated database. There is no fault. The control omits the role.
Expected: CREATE ROLE is refused, or the certifiers store a base backup.
Actual: both replicas serve, `verify` exits with 1, and every base backup fails, so the log grows without a limit.
Cause: DefinitionKind.ROLE compares every role of the server, including those that no logged transaction created.
"""

import contextlib

import psycopg2

from attached_support import attach_server
from harness import Cluster, execute, run_reproducer, wait_until
from operator_support import BACKUP_SETTINGS, execute_on_server, grow_log, has_base_backup, read_metric


def create_monitoring_role(cluster):
    [(socket_directory, port)] = execute_on_server(
        cluster, "replica-1", "SELECT current_setting('unix_socket_directories'), current_setting('port')")
    with contextlib.closing(psycopg2.connect(
            host=socket_directory, port=port, user="lazyrep_agent", dbname="postgres")) as connection:
        connection.autocommit = True
        execute(connection, "BEGIN READ WRITE; CREATE ROLE exporter LOGIN IN ROLE pg_monitor; COMMIT")


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1, settings=BACKUP_SETTINGS) as cluster, attach_server(cluster, {}):
        http_port = cluster.get_node("certifier-1")["http_port"]
        if not is_control:
            try:
                create_monitoring_role(cluster)
            except psycopg2.NotSupportedError as error:
                return True, f"CREATE ROLE was refused: {error}"
        grow_log(cluster)
        if not wait_until(lambda: has_base_backup(http_port) or read_metric(
                http_port, "lazyrep_certifier_backup_failures_total") > 0, 120):
            raise RuntimeError("no base backup ended within 120 s")
        result = cluster.run_command("verify", check=False)
        if has_base_backup(http_port):
            return True, "a base backup was stored"
        if "role exporter" not in result.stdout + result.stderr:
            raise RuntimeError("the base backup failed, although verify does not name the role exporter")
        return False, f"the base backup failed, and verify printed: {result.stdout}{result.stderr}"


run_reproducer(reproduce)
