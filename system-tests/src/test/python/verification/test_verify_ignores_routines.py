"""`verify` exits with 0 although a function has another body on one replica.

Trigger: a replica's definition of a routine differs. Triggers, view queries, types and roles are not compared either.
Former cause: the checksums of definitions cover only columns, constraints, indexes, owners, privileges and policies.
"""

import pytest

from support.replicas import execute_on_server


@pytest.mark.cluster(dispatchers=1)
def test_verify_ignores_routines(cluster):
    cluster.execute("CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 1'")
    cluster.execute("SELECT get_fee()", replica=2)
    execute_on_server(cluster, "replica-2",
                      "SET TRANSACTION READ WRITE;"
                      "UPDATE pg_proc SET prosrc = 'SELECT 2' WHERE proname = 'get_fee'; COMMIT")
    fees = [cluster.execute("SELECT get_fee()", replica=replica)[0][0] for replica in (1, 2)]
    exit_code = cluster.run_command("verify", "--no-rebuild", check=False).returncode
    assert (exit_code == 0) == (fees[0] == fees[1]), f"verify exited with {exit_code} for the results {fees}"
