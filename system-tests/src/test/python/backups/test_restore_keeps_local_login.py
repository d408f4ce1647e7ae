"""A restored cluster refuses the login of a role that existed only on one attached server.

Promise: a role that is created directly on a server is not replicated (docs/operations.md).
Trigger: a base backup is taken while the server has the role. The operator drops the role before `backup`.
Former cause: the base backup is a physical image, and the log lacks the local DROP ROLE.
Still open for a role from before format 5, which could be one of the log: see journal/local-roles.md.
"""

import psycopg2
import pytest

from support.attached_server import attach_server
from support.backups import BACKUP_SETTINGS, grow_log, has_base_backup
from support.cluster import PASSWORD, Cluster
from support.known_issues import known_issue
from support.replicas import delete_role_records, execute_on_server
from support.waiting import wait_for_result

SETTINGS = {"postgres.shared_buffers_mb": 64}
CREATE_ROLE = f"CREATE ROLE monitor LOGIN PASSWORD '{PASSWORD}'"

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1, settings=SETTINGS | BACKUP_SETTINGS)


def change_local_role(cluster, statement):
    execute_on_server(cluster, "replica-1", f"SET TRANSACTION READ WRITE; {statement}; COMMIT")


def write_backup(cluster):
    """Drops the role after a base backup, and returns the directory of a backup."""
    backup_directory = f"{cluster.work_directory}/backup"
    grow_log(cluster)
    http_port = cluster.get_node("certifier-1")["http_port"]
    wait_for_result(lambda: has_base_backup(http_port), "a base backup")
    change_local_role(cluster, "DROP ROLE IF EXISTS monitor")
    cluster.run_command("backup", "--to", backup_directory)
    return backup_directory


def check_restored_login(cluster, backup_directory):
    cluster.run_command("cluster", "down")
    with Cluster(replicas=1, dispatchers=1, settings=SETTINGS) as target:
        target.run_command("restore", "--from", backup_directory)
        target.wait_for_replica(1)
        try:
            target.connect(user="monitor").close()
        except psycopg2.OperationalError:
            return
        pytest.fail("the restored cluster accepted the login of monitor")


def test_restore_keeps_local_login(cluster):
    with attach_server(cluster, {}):
        change_local_role(cluster, CREATE_ROLE)
        backup_directory = write_backup(cluster)
    check_restored_login(cluster, backup_directory)


@known_issue("the restored cluster accepted the login of monitor")
def test_restore_keeps_old_local_login(cluster):
    delete_role_records(cluster, 1)
    change_local_role(cluster, CREATE_ROLE)
    with attach_server(cluster, {}):
        backup_directory = write_backup(cluster)
    check_restored_login(cluster, backup_directory)
