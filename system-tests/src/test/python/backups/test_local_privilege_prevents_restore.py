"""DDL that needs a membership of only one server gets 0A000, so the backup restores.

Trigger: the operator grants a membership directly on an attached server, and the member uses it for DDL through a
  dispatcher.
Expected: the DDL is refused until the membership is granted through a dispatcher, and `restore` succeeds.
Former cause: the trial apply runs on the origin, which has the membership. The log does not grant it. A
  transaction's snapshot also hides a later grant, which the server's privilege checks see.
"""

import re

import pytest

from support.attached_server import attach_server
from support.cluster import Cluster
from support.sql import execute, find_error
from support.replicas import execute_on_server

GRANT = "GRANT migrators TO deployer"
CREATE_ROLES = "CREATE ROLE migrators; CREATE ROLE deployer LOGIN PASSWORD 'deploy'"
CREATE_SCHEMA = "CREATE SCHEMA shop; GRANT ALL ON SCHEMA shop TO migrators"
REFUSAL = "0A000 .*a schema change cannot use the membership of deployer in migrators"
CREATE_TABLE = "CREATE TABLE shop.sales (id int PRIMARY KEY)"


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_local_privilege_prevents_restore(cluster):
    with attach_server(cluster, {}):
        cluster.retry_transaction(CREATE_ROLES)
        cluster.retry_transaction(CREATE_SCHEMA)
        execute_on_server(cluster, "replica-1", f"SET TRANSACTION READ WRITE; {GRANT}; COMMIT")
        error = find_error(cluster.connect_with_retry(user="deployer", password="deploy"), CREATE_TABLE)
        assert re.match(REFUSAL, str(error))
        execute_on_server(cluster, "replica-1", "SET TRANSACTION READ WRITE; REVOKE migrators FROM deployer; COMMIT")
        cluster.retry_transaction(GRANT)
        cluster.retry_transaction(CREATE_TABLE, user="deployer", password="deploy")
        backup_directory = f"{cluster.work_directory}/backup"
        cluster.run_command("backup", "--to", backup_directory)
        with Cluster(replicas=1, dispatchers=1) as target:
            result = target.run_command("restore", "--from", backup_directory, check=False)
    assert result.returncode == 0, f"restore exited with {result.returncode}: {result.stderr[-400:]}"


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_local_privilege_after_snapshot_is_refused(cluster):
    cluster.retry_transaction(CREATE_ROLES)
    cluster.retry_transaction(CREATE_SCHEMA)
    connection = cluster.connect_with_retry(user="deployer", password="deploy")
    execute(connection, "BEGIN; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC")
    execute_on_server(cluster, "replica-1", f"SET TRANSACTION READ WRITE; {GRANT}; COMMIT")
    error = find_error(connection, f"{CREATE_TABLE}; COMMIT")
    assert re.match(REFUSAL, str(error)), f"the schema change ended with {error}"
