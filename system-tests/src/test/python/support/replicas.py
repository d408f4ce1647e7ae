"""Compares replicas, and accesses their PostgreSQL servers directly."""

import contextlib
import glob
import os
import pathlib
import re
import time

import psycopg2
import pytest

from support.sql import execute
from support.waiting import CONDITION_TIMEOUT_SECONDS

CREATE_ROLE = "CREATE ROLE application LOGIN PASSWORD 'first'"


def read_replicas(cluster, sql, replicas=(1, 2), timeout_seconds=CONDITION_TIMEOUT_SECONDS):
    """Returns the rows of `sql` by replica, with None for a replica that does not serve in `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    rows_by_replica = dict.fromkeys(replicas)
    while None in rows_by_replica.values() and time.monotonic() < deadline:
        for replica in replicas:
            if rows_by_replica[replica] is None:
                try:
                    rows_by_replica[replica] = cluster.execute(sql, replica=replica)
                except psycopg2.OperationalError:
                    time.sleep(0.5)
    return rows_by_replica


def list_engine_failures(cluster):
    """Returns the exception of each engine restart in the logs of the replicas."""
    failures = []
    for path in sorted(glob.glob(f"{cluster.directory}/logs/replica-*.log")):
        with open(path, errors="replace") as file:
            failures += re.findall(r"out of service; restarting the engine.*\n(?:[\w.]+: )?(.*)", file.read())
    return failures


def check_replicas(cluster, sql, expected_rows):
    """Asserts that every replica serves, and returns `expected_rows` for `sql`."""
    rows_by_replica = read_replicas(cluster, sql)
    stopped_replicas = [replica for replica, rows in rows_by_replica.items() if rows is None]
    if stopped_replicas:
        failures = list_engine_failures(cluster)
        if not failures:
            raise RuntimeError(f"replicas {stopped_replicas} do not serve, but logged no engine failure")
        pytest.fail(f"replicas {stopped_replicas} do not serve after the acknowledged commit; "
                    f"{len(failures)} engine restarts with: {failures[-1]}")
    assert all(rows == expected_rows for rows in rows_by_replica.values()), (
        f"expected {expected_rows}, rows by replica: {rows_by_replica}")


def connect_to_server(cluster, replica_id, **options):
    """Returns a connection to the replica's own socket."""
    with open(f"{cluster.directory}/data/{replica_id}/engine/data/postmaster.pid") as file:
        _, _, _, port, socket_directory, *_ = file.read().split("\n")
    return psycopg2.connect(host=socket_directory, port=port, user="lazyrep_agent", dbname="lazyrep", **options)


def execute_on_server(cluster, replica_id, sql, parameters=None, autocommit=False):
    """Runs `sql` on the replica's own socket, and returns its rows."""
    with contextlib.closing(connect_to_server(cluster, replica_id)) as connection:
        connection.autocommit = autocommit
        return execute(connection, sql, parameters)


def flush_table(cluster, replica_id, table_name):
    """Replaces the wait for the replica's next periodic checkpoint, and returns the path of the table's file."""
    execute_on_server(cluster, replica_id, "CHECKPOINT")
    [(relative_path,)] = execute_on_server(cluster, replica_id, "SELECT pg_relation_filepath(%s)", (table_name,))
    return f"{cluster.directory}/data/{replica_id}/engine/data/{relative_path}"


def write_postgres_wrapper(bin_directory, shell_commands=""):
    """Makes PostgreSQL preload `bin_directory`/disk_faults.so if it exists. It inherits no variable from its agent."""
    original_directory = os.environ.get("LAZYREP_POSTGRES_BIN") or max(glob.glob("/usr/lib/postgresql/*/bin"))
    for program in pathlib.Path(original_directory).iterdir():
        if program.name != "postgres":
            (bin_directory / program.name).symlink_to(program)
    library_path, wrapper_path = bin_directory / "disk_faults.so", bin_directory / "postgres"
    wrapper_path.write_text(f'#!/bin/sh\n[ -e "{library_path}" ] && export LD_PRELOAD="{library_path}"\n'
                            f'{shell_commands}exec "{original_directory}/postgres" "$@"\n')
    wrapper_path.chmod(0o755)
    bin_directory.chmod(0o755)


def delete_role_records(cluster, replica):
    """Makes the replica's next start find its roles as formats 1 to 3 have left them."""
    cluster.wait_for_replica(replica)
    execute_on_server(cluster, f"replica-{replica}", """SET TRANSACTION READ WRITE;
        TRUNCATE lazyrep_internal.assigned_role_keys, lazyrep_internal.role_origins, lazyrep_internal.adopts_old_roles;
        COMMIT""")


def verify_changed_role(cluster):
    """Changes the role of CREATE_ROLE on replica-2 only, and asserts that `verify` reports it."""
    cluster.wait_for_replica(2)
    execute_on_server(cluster, "replica-2",
                      "SET TRANSACTION READ WRITE; ALTER ROLE application BYPASSRLS PASSWORD 'second'; COMMIT")
    result = cluster.run_command("verify", "--no-rebuild", check=False)
    assert result.returncode == 1 and "role application" in result.stdout, (
        f"verify exited with {result.returncode}, expected 1: {result.stdout}")
