#!/usr/bin/python3
"""`verify` exits with 0 although replicas differ in a role from before format 4.

Class: wrong answer. Promise: O12.
Trigger: the role has no row in assigned_role_keys. The script deletes that row, which formats 1 to 3 did not write.
  The control then renames the role and renames it back, which assigns a key.
Expected: `verify` exits with 1, and names the role.
Cause: nothing distinguishes such a role from one that an operator has created on an attached server.
"""

from harness import Cluster, run_reproducer
from operator_support import execute_on_server
from operator_verify_ignores_imported_roles import CREATE_ROLE, verify_changed_role


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.retry_transaction(CREATE_ROLE)
        for replica in 1, 2:
            cluster.wait_for_replica(replica)
            execute_on_server(cluster, f"replica-{replica}",
                              "SET TRANSACTION READ WRITE; DELETE FROM lazyrep_internal.assigned_role_keys; COMMIT")
        if is_control:
            cluster.retry_transaction("ALTER ROLE application RENAME TO renamed")
            cluster.retry_transaction("ALTER ROLE renamed RENAME TO application")
        return verify_changed_role(cluster)


run_reproducer(reproduce)
