"""A GRANT to a role that was created directly on one server commits, and the backup then does not restore.

Trigger: the operator creates roles on an attached server, which docs/operations.md allows, and names them in statements
  through a dispatcher. There is no fault.
Expected: `restore` succeeds, and the roles have their privileges.
Former cause: the trial apply runs on the origin, which has the roles. The log did not create them. The backup also has
  a renamed owner, whose password `restore` must reset.
"""

import pytest

from support.attached_server import attach_server
from support.cluster import PASSWORD, Cluster
from support.replicas import execute_on_server

CREATE_ROLES = "; ".join(f"CREATE ROLE {name} LOGIN" for name in (
    "exporter", '"Audit Log"', "revoked", "member", "renamed", "dropped", "unused"))
STATEMENTS = [
    # This is the first change of roles since the operator's, which it must not repeat.
    "CREATE ROLE reader ROLE member",
    "CREATE TABLE sales (id int PRIMARY KEY)",
    "ALTER ROLE renamed RENAME TO successor",
    "DROP ROLE dropped",
    "REVOKE ALL ON sales FROM revoked",
    "DO $$BEGIN EXECUTE format('CREATE POLICY audit ON sales TO %I USING (true)', 'Audit Log'); END$$",
    "GRANT SELECT ON sales TO EXPORTER",
    "INSERT INTO sales VALUES (1)",
    f"CREATE ROLE administrator LOGIN CREATEROLE PASSWORD '{PASSWORD}'"]
CHECK_QUERY = """
    SELECT has_table_privilege('exporter', 'sales', 'SELECT'), pg_has_role('member', 'reader', 'MEMBER'),
      to_regrole('successor') IS NOT NULL, to_regrole('dropped') IS NULL, to_regrole('unused') IS NULL"""


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_grant_to_local_role_prevents_restore(cluster):
    with attach_server(cluster, {}):
        execute_on_server(cluster, "replica-1", f"SET TRANSACTION READ WRITE; {CREATE_ROLES}; COMMIT")
        for statement in STATEMENTS:
            cluster.retry_transaction(statement)
        cluster.retry_transaction('ALTER ROLE lazyrep RENAME TO "New Owner"', user="administrator")
        backup_directory = f"{cluster.work_directory}/backup"
        cluster.run_command("backup", "--to", backup_directory)
        with Cluster(replicas=1, dispatchers=1) as target:
            result = target.run_command("restore", "--from", backup_directory, check=False)
            if result.returncode != 0:
                pytest.fail(f"restore exited with {result.returncode}, expected 0: {result.stderr[-300:]}")
            [checks] = target.retry_transaction(CHECK_QUERY, user="New Owner")
    assert all(checks), f"the checks of the restored roles gave {checks}"
