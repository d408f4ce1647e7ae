#!/usr/bin/python3
"""`verify` finds replicas that differ in an imported role.

Class: wrong answer. Promises: O12, B13.
Trigger: `import` creates the role. One replica's copy then gets BYPASSRLS and another password on its own socket.
  The control creates the role through a dispatcher.
Expected: `verify` exits with 1, and names the role.
Cause: the checksums omit every role without a row in assigned_role_keys, which an import did not write.
"""

from adoption_support import Source, run_import
from harness import Cluster, run_reproducer
from operator_support import execute_on_server

CREATE_ROLE = "CREATE ROLE application LOGIN PASSWORD 'first'"


def verify_changed_role(cluster):
    """Changes the role on replica-2 only, and returns the result of `reproduce`."""
    cluster.wait_for_replica(2)
    execute_on_server(cluster, "replica-2",
                      "SET TRANSACTION READ WRITE; ALTER ROLE application BYPASSRLS PASSWORD 'second'; COMMIT")
    result = cluster.run_command("verify", "--no-rebuild", check=False)
    return (result.returncode == 1 and "role application" in result.stdout,
            f"verify exited with {result.returncode}, expected 1: {result.stdout}")


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY)")
        if not is_control:
            source.execute(CREATE_ROLE)
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            raise RuntimeError(f"import exited with {exit_code}: {output}")
        if is_control:
            cluster.retry_transaction(CREATE_ROLE)
        return verify_changed_role(cluster)


if __name__ == "__main__":
    run_reproducer(reproduce)
