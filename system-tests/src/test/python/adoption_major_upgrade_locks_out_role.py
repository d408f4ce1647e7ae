#!/usr/bin/python3
"""After the move from PostgreSQL 15 to 16 or later, a member of the owner can never log in or be dropped.

It needs PostgreSQL 15 as the default version, and the directory of a later one in LAZYREP_POSTGRES_BIN.

Class: other broken promise. Promises: O33, O23.
Trigger: the old cluster has `GRANT lazyrep TO migrator`, and is moved as in docs/upgrades.md. There is no fault.
  The control omits the GRANT.
Expected: step 3 gives every role its password.
Actual: the import exits with 0, and the owner's ALTER ROLE ... PASSWORD gets 42501, as does DROP ROLE. The role has
  no password, and no client can administer it.
Cause: the agent creates the roles, and activate-import.sql gives the owner ADMIN OPTION only for those that are not
  its members. From PostgreSQL 16, CREATEROLE needs that option. Other CREATEROLE roles get it for no role, unlisted.
"""

import os
import types

import psycopg2

from adoption_support import run_import
from harness import PASSWORD, Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    settings = {"postgres.bin_directory": os.environ["LAZYREP_POSTGRES_BIN"]}
    with (Cluster(launcher, port, replicas=1, dispatchers=1) as source,
          Cluster(launcher, port + 200, replicas=1, dispatchers=1, settings=settings) as target):
        versions = [int(cluster.execute("SHOW server_version_num")[0][0]) for cluster in (source, target)]
        if not versions[0] < 160000 <= versions[1]:
            raise RuntimeError(f"server_version_num is {versions}, expected 15 and a later major version")
        source.execute(f"CREATE ROLE migrator LOGIN PASSWORD '{PASSWORD}'; CREATE TABLE seats (id int PRIMARY KEY)")
        if not is_control:
            source.execute("GRANT lazyrep TO migrator")
        address = types.SimpleNamespace(uri=f"postgresql://lazyrep@127.0.0.1:{port}/lazyrep")
        exit_code, output = run_import(target, address, environment={"PGPASSWORD": PASSWORD})
        if not is_control and "cannot be replicated: role migrator" in output:
            source.execute("REVOKE lazyrep FROM migrator")
            exit_code, output = run_import(target, address, environment={"PGPASSWORD": PASSWORD})
        if exit_code != 0:
            raise RuntimeError(f"import exited with {exit_code}: {output}")
        try:
            target.execute(f"ALTER ROLE migrator PASSWORD '{PASSWORD}'")
        except psycopg2.errors.InsufficientPrivilege as error:
            return False, f"the import exited with 0, and the owner cannot set the password of migrator: {error}"
        return target.execute("SELECT 1", user="migrator") == [(1,)], "migrator logs in to the new cluster"


run_reproducer(reproduce)
