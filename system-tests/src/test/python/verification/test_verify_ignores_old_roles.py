"""`verify` finds replicas that differ in a role from before format 4.

Trigger: the test deletes the records that formats 1 to 3 did not write, and restarts the replicas, as an upgrade does.
Expected: the role can log in. `verify` exits with 1, and names the role.
Former cause: the checksums omit a role without a key, and nothing assigned one.
Still open with an attached server, where the role could be a local one: see journal/local-roles.md.
"""

import pytest

from support.attached_server import attach_server
from support.known_issues import known_issue
from support.nodes import start_nodes
from support.replicas import CREATE_ROLE, delete_role_records, verify_changed_role

pytestmark = pytest.mark.cluster(dispatchers=1)


def create_old_role(cluster):
    cluster.retry_transaction(CREATE_ROLE)
    for replica in 1, 2:
        delete_role_records(cluster, replica)


def restart_replica(cluster, replica):
    cluster.run_command("cluster", "stop-node", f"replica-{replica}")
    start_nodes(cluster, f"replica-{replica}")
    cluster.wait_for_replica(replica)


def test_verify_ignores_old_roles(cluster):
    create_old_role(cluster)
    for replica in 1, 2:
        restart_replica(cluster, replica)
    cluster.retry_transaction("SELECT 1", user="application", password="first")
    verify_changed_role(cluster)


@known_issue("verify exited with 0, expected 1")
def test_verify_ignores_old_roles_beside_attached_server(cluster):
    create_old_role(cluster)
    with attach_server(cluster, {}):
        restart_replica(cluster, 2)
        verify_changed_role(cluster)
