"""The owner grants pg_monitor on every replica. Its members get neither the superuser's rights nor a password verifier."""

import contextlib

from support.change_stream import copy_schema, select_newest_postgres
from support.cluster import PASSWORD, Cluster
from support.imports import Source
from support.nodes import kill_nodes, read_log, start_nodes
from support.replicas import check_replicas, execute_on_server
from support.sql import execute, try_execute
from support.versions import on_both_versions, select_version
from support.waiting import wait_for_result

MEMBERSHIPS = "SELECT pg_has_role('exporter', 'pg_monitor', 'USAGE'), pg_has_role('lazyrep', 'pg_read_all_stats', 'USAGE')"
PREDEFINED_ROLE_CHANGES = [
    "GRANT reader TO pg_monitor", "CREATE TEMP TABLE notes (id int); GRANT reader TO pg_stat_scan_tables",
    "COMMENT ON ROLE pg_monitor IS 'changed'", "GRANT pg_read_all_stats TO pg_stat_scan_tables"]
FORBIDDEN_STATEMENTS = [
    "TABLE pg_authid", "TABLE lazyrep_internal.view_key", "TABLE lazyrep_internal.applied_shared_objects",
    "SELECT pg_read_file('postmaster.opts')", "COPY (SELECT) TO PROGRAM 'true'", "SET session_replication_role = replica",
    "SELECT lazyrep_internal.get_verifier('lazyrep')", "SELECT lazyrep_internal.run_private_statement('SELECT')",
    "SELECT lazyrep_pg_terminate_backend(0)"]


@on_both_versions
def test_owner_grants_pg_monitor(version, tmp_path, monkeypatch):
    if version == "newest":
        select_newest_postgres(monkeypatch)
    with Cluster(dispatchers=1, settings=select_version(version)) as cluster:
        check_replicas(cluster, "SELECT pg_has_role('pg_monitor', 'USAGE')", [(False,)])
        cluster.retry_transaction(f"CREATE ROLE exporter LOGIN PASSWORD '{PASSWORD}' IN ROLE pg_monitor")
        cluster.retry_transaction("GRANT pg_read_all_stats TO lazyrep")
        check_replicas(cluster, MEMBERSHIPS, [(True, True)])

        with contextlib.closing(cluster.connect()) as owner, contextlib.closing(cluster.connect(user="exporter")) as exporter:
            for role in "pg_execute_server_program", "pg_read_server_files", "pg_read_all_data", "pg_signal_backend":
                assert try_execute(owner, f"GRANT {role} TO exporter")[1] == "42501", role
            execute(owner, "CREATE ROLE reader")
            for sql in PREDEFINED_ROLE_CHANGES:
                assert try_execute(owner, sql)[1] in ("0A000", "42501"), sql
            if version == "default":
                assert try_execute(owner, "REVOKE pg_read_all_settings FROM pg_monitor")[1] == "0A000"
            execute(owner, "SELECT 'of the owner'")
            assert execute(exporter, "SELECT query FROM pg_stat_activity WHERE pid = %s", [owner.get_backend_pid()]) == \
                [("SELECT 'of the owner'",)]
            assert try_execute(exporter, "GRANT pg_monitor TO lazyrep")[1] == "42501"
            for role in "NONE", "pg_monitor", "pg_read_all_stats", "pg_read_all_settings", "pg_stat_scan_tables":
                execute(exporter, f"SET ROLE {role}")
                for sql in FORBIDDEN_STATEMENTS:
                    assert try_execute(exporter, sql)[1] == "42501", (role, sql)

        with Source(cluster) as plain_server:
            copy_schema(cluster, plain_server)
            assert plain_server.execute(MEMBERSHIPS) == [(True, True)]

        kill_nodes(cluster, "replica-2")
        start_nodes(cluster, "replica-2")
        cluster.wait_for_replica(2)
        cluster.retry_transaction("REVOKE pg_read_all_stats FROM lazyrep", replica=2)
        check_replicas(cluster, MEMBERSHIPS, [(True, False)])
        cluster.run_command("verify")
        cluster.run_command("backup", f"--to={tmp_path}")
    with Cluster(dispatchers=1, settings=select_version(version)) as restored:
        restored.run_command("restore", f"--from={tmp_path}")
        check_replicas(restored, MEMBERSHIPS, [(True, False)])
        assert restored.execute("SELECT current_user", user="exporter") == [("exporter",)]
        restored.retry_transaction("DROP ROLE exporter")
        restored.run_command("verify")


def test_applier_activity_has_no_verifier():
    """log_statement records each text that pg_stat_get_activity would show to a member for a moment."""
    with Cluster(replicas=1, dispatchers=1) as cluster:
        cluster.wait_for_replica(1)
        for sql in "ALTER SYSTEM SET log_parameter_max_length = 0", "ALTER SYSTEM SET log_statement = 'all'":
            execute_on_server(cluster, "replica-1", sql, autocommit=True)
        execute_on_server(cluster, "replica-1", "SELECT pg_reload_conf()")
        wait_for_result(lambda: 'parameter "log_statement" changed' in read_log(cluster, "replica-1"), "the reload")

        cluster.retry_transaction(f"CREATE ROLE clerk LOGIN PASSWORD '{PASSWORD}'; COMMENT ON ROLE clerk IS 'marker'")

        wait_for_result(lambda: read_log(cluster, "replica-1").count("IS 'marker'") > 1, "the applier's statements")
        assert "SCRAM-SHA-256$4096" not in read_log(cluster, "replica-1")
        assert cluster.execute("SELECT current_user", user="clerk") == [("clerk",)]
