"""`verify` calls replicas identical that differ in a `toast.*` parameter or in the owner's password.

Cause: the definitions that it compares omit both.
"""

import pytest

from support.known_issues import known_issue
from support.replicas import execute_on_server

pytestmark = pytest.mark.cluster(dispatchers=1)


def check_difference_is_reported(cluster, sql):
    cluster.retry_transaction("CREATE TABLE seats (id int, note text)")
    cluster.wait_for_replica(2)
    execute_on_server(cluster, "replica-2", f"SET TRANSACTION READ WRITE; SET session_replication_role = replica; {sql}; COMMIT")
    result = cluster.run_command("verify", "--no-rebuild", check=False)
    assert result.returncode == 1, f"verify printed: {result.stdout}"


@known_issue("verify printed: 2 replicas are identical")
@pytest.mark.parametrize("sql", ["ALTER TABLE public.seats SET (toast.autovacuum_enabled = off)",
                                 "ALTER ROLE lazyrep PASSWORD 'other'"], ids=["toast", "password"])
def test_difference_is_reported(cluster, sql):
    check_difference_is_reported(cluster, sql)


def test_control_with_parameter_of_table(cluster):
    check_difference_is_reported(cluster, "ALTER TABLE public.seats SET (autovacuum_enabled = off)")
