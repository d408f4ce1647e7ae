"""`verify` exits with 0 although replicas differ in a role from before format 4.

Trigger: the role has no row in assigned_role_keys. The test deletes that row, which formats 1 to 3 did not write.
Expected: `verify` exits with 1, and names the role.
Cause: nothing distinguishes such a role from one that an operator has created on an attached server.
"""

import pytest

from support.known_issues import known_issue
from support.replicas import CREATE_ROLE, execute_on_server, verify_changed_role


@known_issue("verify exited with 0, expected 1")
@pytest.mark.cluster(dispatchers=1)
def test_verify_ignores_old_roles(cluster):
    cluster.retry_transaction(CREATE_ROLE)
    for replica in 1, 2:
        cluster.wait_for_replica(replica)
        execute_on_server(cluster, f"replica-{replica}",
                          "SET TRANSACTION READ WRITE; DELETE FROM lazyrep_internal.assigned_role_keys; COMMIT")
    verify_changed_role(cluster)
