"""`verify` finds replicas that differ in a role from before format 4.

Trigger: the test deletes the records that formats 1 to 3 did not write, and restarts the replicas, as an upgrade does.
Expected: the role can log in. `verify` exits with 1, and names the role.
Former cause: the checksums omit a role without a key, and nothing assigned one.
"""

import pytest

from support.replicas import CREATE_ROLE, execute_on_server, verify_changed_role


@pytest.mark.cluster(dispatchers=1)
def test_verify_ignores_old_roles(cluster):
    cluster.retry_transaction(CREATE_ROLE)
    for replica in 1, 2:
        cluster.wait_for_replica(replica)
        execute_on_server(cluster, f"replica-{replica}", """SET TRANSACTION READ WRITE;
            TRUNCATE lazyrep_internal.assigned_role_keys, lazyrep_internal.role_origins; COMMIT""")
        cluster.run_command("cluster", "stop-node", f"replica-{replica}")
        cluster.run_command("cluster", "start-node", f"replica-{replica}")
        cluster.wait_for_replica(replica)
    cluster.retry_transaction("SELECT 1", user="application", password="first")
    verify_changed_role(cluster)
