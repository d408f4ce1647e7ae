#!/usr/bin/python3
"""`verify` exits with 0 although a function has another body on one replica.

Class: wrong answer. Promise: O12.
Trigger: a replica's definition of a routine differs. Triggers, view queries, types and roles are not compared either.
Cause: the checksums of definitions cover only columns, constraints, indexes, owners, privileges and policies.
Control: the replicas are equal.
"""

from harness import Cluster, run_reproducer
from operator_support import execute_on_server


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.execute("CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 1'")
        cluster.execute("SELECT get_fee()", replica=2)
        if not is_control:
            execute_on_server(cluster, "replica-2",
                              "SET TRANSACTION READ WRITE;"
                              "UPDATE pg_proc SET prosrc = 'SELECT 2' WHERE proname = 'get_fee'; COMMIT")
        fees = [cluster.execute("SELECT get_fee()", replica=replica)[0][0] for replica in (1, 2)]
        exit_code = cluster.run_command("verify", "--no-rebuild", check=False).returncode
    return (exit_code == 0) == (fees[0] == fees[1]), f"verify exited with {exit_code} for the results {fees}"


run_reproducer(reproduce)
