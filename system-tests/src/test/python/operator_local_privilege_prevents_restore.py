#!/usr/bin/python3
"""DDL that needs a membership of only one server commits, and the backup then does not restore.

Class: backup that does not restore. Promises: G5, O20.
Trigger: the operator grants a membership directly on an attached server, and the member uses it for DDL through a
  dispatcher. The control grants it through the dispatcher.
Expected: the DDL is refused, or `restore` succeeds.
Cause: the trial apply runs on the origin, which has the membership. The log does not grant it.
"""

from attached_support import attach_server
from harness import Cluster, run_reproducer
from operator_support import execute_on_server

GRANT = "GRANT migrators TO deployer"


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, attach_server(cluster, {}):
        cluster.retry_transaction("CREATE ROLE migrators; CREATE ROLE deployer LOGIN PASSWORD 'deploy'")
        cluster.retry_transaction("CREATE SCHEMA shop; GRANT ALL ON SCHEMA shop TO migrators")
        if is_control:
            cluster.retry_transaction(GRANT)
        else:
            execute_on_server(cluster, "replica-1", f"SET TRANSACTION READ WRITE; {GRANT}; COMMIT")
        cluster.retry_transaction("CREATE TABLE shop.sales (id int PRIMARY KEY)", user="deployer", password="deploy")
        backup_directory = f"{cluster.work_directory}/backup"
        cluster.run_command("backup", "--to", backup_directory)
        with Cluster(launcher, port + 200, replicas=1, dispatchers=1) as target:
            result = target.run_command("restore", "--from", backup_directory, check=False)
    return result.returncode == 0, f"restore exited with {result.returncode}: {result.stderr[-400:]}"


run_reproducer(reproduce)
