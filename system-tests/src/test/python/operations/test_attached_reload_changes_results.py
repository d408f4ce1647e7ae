"""An attached replica commits with a refused setting, between the server's reload and the agent's check.

Trigger: the operator adds array_nulls = off and reloads the server, while a client inserts '{NULL}'. There is no fault.
Expected: each INSERT stores a null element, or fails.
Former cause: ReloadMonitor only polled every 100 ms and then ran psql, but a backend uses the setting from its next
  statement.
"""

import contextlib

import psycopg2
import pytest

from support.attached_server import attach_server
from support.replicas import execute_on_server
from support.sql import execute

INSERT = "INSERT INTO events VALUES ('{NULL}')"


@pytest.mark.cluster(dispatchers=1)
def test_attached_reload_changes_results(cluster):
    with attach_server(cluster, {}):
        cluster.execute("CREATE TABLE events (tags text[])")
        with contextlib.closing(cluster.connect(replica=1)) as connection:
            execute(connection, INSERT)
            execute(connection, "SET statement_timeout = '3s'")
            execute(connection, INSERT)
            [(config_path,)] = execute_on_server(cluster, "replica-1", "SHOW config_file")
            with open(config_path, "a") as file:
                file.write("array_nulls = off\n")
            execute_on_server(cluster, "replica-1", "SELECT pg_reload_conf()")
            with contextlib.suppress(psycopg2.Error):
                for index in range(100):
                    # A distinct text prevents the reuse of a plan that was parsed before the reload.
                    execute(connection, f"{INSERT} RETURNING tags AS tags_{index}")
        [(row_count,)] = cluster.execute("SELECT count(*) FROM events WHERE tags[1] IS NOT NULL", replica=2)
        assert row_count == 0, f"{row_count} rows have the string NULL instead of a null element, expected 0"
