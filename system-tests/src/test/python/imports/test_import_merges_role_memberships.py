"""An import silently drops the options of a membership that has two grantors.

It needs PostgreSQL 16 or later: set LAZYREP_POSTGRES_BIN to its directory unless that is the default version.
Trigger: the usual steps of a CREATEROLE role from PostgreSQL 16: it creates a role, which gives it ADMIN, and grants
  that role to itself for INHERIT and SET. There is no fault.
Expected: the role keeps ADMIN, INHERIT and SET, or the import lists the difference.
Former cause: source-roles.sql repeats each row of pg_auth_members with the agent as its grantor, so the last GRANT
  replaces the options of the earlier ones.
"""

import os

from support.cluster import Cluster
from support.imports import Source, run_import

QUERY = """SELECT pg_has_role('deployer', 'tenant', 'MEMBER WITH ADMIN OPTION'),
                  pg_has_role('deployer', 'tenant', 'USAGE'), pg_has_role('deployer', 'tenant', 'SET')"""


def test_import_merges_role_memberships(monkeypatch):
    settings = {}
    if bin_directory := os.environ.get("LAZYREP_POSTGRES_BIN"):
        settings["postgres.bin_directory"] = bin_directory
        monkeypatch.setenv("PATH", bin_directory, prepend=":")
    with Cluster(replicas=1, dispatchers=1, settings=settings) as cluster, Source(cluster) as source:
        [(server_version,)] = source.execute("SELECT current_setting('server_version_num')::int")
        if server_version < 160000:
            raise RuntimeError(f"server_version_num is {server_version}, expected at least 160000")
        source.execute("CREATE ROLE deployer CREATEROLE")
        source.execute("SET ROLE deployer; CREATE ROLE tenant; GRANT tenant TO deployer")
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            raise RuntimeError(f"import exited with {exit_code}: {output}")
        [expected], [actual] = source.execute(QUERY), cluster.execute(QUERY)
        assert actual == expected, f"(ADMIN, INHERIT, SET) of deployer is {actual} in the cluster, expected {expected}"
