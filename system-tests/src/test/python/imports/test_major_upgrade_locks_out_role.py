"""After the move from PostgreSQL 15 to 16 or later, a member of the owner can never log in or be dropped.

It needs PostgreSQL 15 as the default version, and the directory of a later one in LAZYREP_POSTGRES_BIN.
Trigger: the old cluster has `GRANT lazyrep TO migrator`, and is moved as in docs/upgrades.md. There is no fault.
Expected: step 3 gives every role its password.
Former cause: the agent creates the roles, and activate-import.sql gives the owner ADMIN OPTION only for those that are
  not its members. From PostgreSQL 16, CREATEROLE needs that option. Other CREATEROLE roles get it for no role,
  unlisted.
"""

import os
import types

import psycopg2
import pytest

from support.cluster import PASSWORD, Cluster
from support.imports import run_import


def test_major_upgrade_locks_out_role():
    settings = {"postgres.bin_directory": os.environ["LAZYREP_POSTGRES_BIN"]}
    with (Cluster(replicas=1, dispatchers=1) as source,
          Cluster(replicas=1, dispatchers=1, settings=settings) as target):
        versions = [int(cluster.execute("SHOW server_version_num")[0][0]) for cluster in (source, target)]
        if not versions[0] < 160000 <= versions[1]:
            raise RuntimeError(f"server_version_num is {versions}, expected 15 and a later major version")
        source.execute(f"CREATE ROLE migrator LOGIN PASSWORD '{PASSWORD}'; CREATE TABLE seats (id int PRIMARY KEY)")
        source.execute("GRANT lazyrep TO migrator")
        address = types.SimpleNamespace(uri=f"postgresql://lazyrep@127.0.0.1:{source.port}/lazyrep")
        exit_code, output = run_import(target, address, environment={"PGPASSWORD": PASSWORD})
        if "cannot be replicated: role migrator" in output:
            source.execute("REVOKE lazyrep FROM migrator")
            exit_code, output = run_import(target, address, environment={"PGPASSWORD": PASSWORD})
        if exit_code != 0:
            raise RuntimeError(f"import exited with {exit_code}: {output}")
        try:
            target.execute(f"ALTER ROLE migrator PASSWORD '{PASSWORD}'")
        except psycopg2.errors.InsufficientPrivilege as error:
            pytest.fail(f"the import exited with 0, and the owner cannot set the password of migrator: {error}")
        assert target.execute("SELECT 1", user="migrator") == [(1,)], "migrator logs in to the new cluster"
