"""A monitoring role on one attached server fails every base backup.

Trigger: the operator creates a role for a metrics exporter, in the database postgres of an attached server. It owns
  nothing in the replicated database. There is no fault.
Expected: CREATE ROLE is refused, or the certifiers store a base backup.
Former cause: DefinitionKind.ROLE compares every role of the server, including those that no logged transaction created.
"""

import contextlib

import psycopg2
import pytest

from support.attached_server import attach_server
from support.backups import BACKUP_SETTINGS, grow_log, has_base_backup
from support.nodes import read_metric
from support.replicas import execute_on_server
from support.sql import execute
from support.waiting import wait_until


def create_monitoring_role(cluster):
    [(socket_directory, port)] = execute_on_server(
        cluster, "replica-1", "SELECT current_setting('unix_socket_directories'), current_setting('port')")
    with contextlib.closing(psycopg2.connect(
            host=socket_directory, port=port, user="lazyrep_agent", dbname="postgres")) as connection:
        connection.autocommit = True
        execute(connection, "BEGIN READ WRITE; CREATE ROLE exporter LOGIN IN ROLE pg_monitor; COMMIT")


@pytest.mark.cluster(dispatchers=1, settings=BACKUP_SETTINGS)
def test_monitoring_role_prevents_backups(cluster):
    with attach_server(cluster, {}):
        http_port = cluster.get_node("certifier-1")["http_port"]
        try:
            create_monitoring_role(cluster)
        except psycopg2.NotSupportedError:
            return
        grow_log(cluster)
        if not wait_until(lambda: has_base_backup(http_port) or read_metric(
                http_port, "lazyrep_certifier_backup_failures_total") > 0, 120):
            raise RuntimeError("no base backup ended within 120 s")
        result = cluster.run_command("verify", check=False)
        if has_base_backup(http_port):
            return
        if "role exporter" not in result.stdout + result.stderr:
            raise RuntimeError("the base backup failed, although verify does not name the role exporter")
        pytest.fail(f"the base backup failed, and verify printed: {result.stdout}{result.stderr}")
