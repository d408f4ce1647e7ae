"""The commands, privileges and refusals of replication slots and publications."""

import contextlib
import subprocess

import psycopg2
import pytest

from support.change_stream import (Consumer, connect_for_replication, create_slot, find_stream_error, get_end_lsn,
                                   publish_all_tables, read_rows, wait_until_inactive)
from support.cluster import PASSWORD, Cluster
from support.home import wait_for_lease_release
from support.imports import get_program_path
from support.nodes import get_metric
from support.replicas import check_replicas, execute_on_server
from support.sql import execute, find_error, try_execute
from support.waiting import wait_for_result

STREAMS_PER_REPLICA = 8
START = "START_REPLICATION SLOT consumer LOGICAL 0/0 (proto_version '1', publication_names 'changes'"
SQLSTATES_BY_COMMAND = {
    "CREATE_REPLICATION_SLOT consumer LOGICAL pgoutput": "42710",
    'CREATE_REPLICATION_SLOT "Upper" LOGICAL pgoutput': "42602",
    "CREATE_REPLICATION_SLOT other LOGICAL wal2json": "0A000",
    "CREATE_REPLICATION_SLOT other LOGICAL pgoutput (TWO_PHASE)": "0A000",
    "CREATE_REPLICATION_SLOT other LOGICAL pgoutput USE_SNAPSHOT": "25000",
    "CREATE_REPLICATION_SLOT other LOGICAL pgoutput (SNAPSHOT 'often')": "22023",
    "CREATE_REPLICATION_SLOT other PHYSICAL": "0A000",
    "CREATE_REPLICATION_SLOT": "42601",
    "DROP_REPLICATION_SLOT other": "42704",
    "ALTER_REPLICATION_SLOT consumer (TWO_PHASE true)": "0A000",
    "BASE_BACKUP": "0A000",
    "START_REPLICATION 0/0": "0A000",
    START.replace("consumer", "other") + ")": "42704",
    START.replace("0/0", "FFFF/0") + ")": "55000",
    START.replace("0/0", "0/x") + ")": "42601",
    START.replace("'1'", "'9'") + ")": "0A000",
    START.replace("'changes'", "'a b'") + ")": "42602",
    START + ", two_phase 'on')": "0A000",
    START + ", pretty 'on')": "22023",
    "START_REPLICATION SLOT consumer LOGICAL 0/0 (proto_version '1')": "22023",
}
UNSUPPORTED_STATEMENTS = [
    "CREATE PUBLICATION other FOR TABLE items WITH (publish = 'insert')",
    "CREATE PUBLICATION other FOR TABLE items WHERE (id > 1)",
    "ALTER TABLE items REPLICA IDENTITY FULL",
    "SELECT pg_logical_emit_message(true, 'prefix', 'text')",
    "SELECT pg_create_logical_replication_slot('other', 'test_decoding')",
]


@pytest.fixture(scope="module")
def module_cluster():
    with Cluster() as running_cluster:
        publish_all_tables(running_cluster, "CREATE TABLE items (id int PRIMARY KEY)")
        yield running_cluster


@pytest.fixture
def cluster(module_cluster):
    """Has only the slot `consumer`."""
    create_slot(module_cluster)
    yield module_cluster
    wait_until_inactive(module_cluster)
    module_cluster.execute("SELECT pg_drop_replication_slot('consumer'); TRUNCATE items")
    wait_for_result(lambda: not list_slots(module_cluster), "the end of the temporary slots")


def list_slots(cluster):
    return [name for (name,) in cluster.execute("SELECT slot_name FROM pg_replication_slots")]


def test_invalid_commands_are_refused(cluster):
    with contextlib.closing(connect_for_replication(cluster)) as connection:
        assert {sql: try_execute(connection, sql)[1] for sql in SQLSTATES_BY_COMMAND} == SQLSTATES_BY_COMMAND
        assert execute(connection, "IDENTIFY_SYSTEM")[0][3] == "lazyrep"
    with contextlib.closing(cluster.connect()) as connection:
        assert [try_execute(connection, sql)[1] for sql in UNSUPPORTED_STATEMENTS] == ["0A000"] * len(UNSUPPORTED_STATEMENTS)
    with pytest.raises(psycopg2.OperationalError, match="physical replication is not supported"):
        cluster.connect(replication="true")
    assert find_stream_error(cluster, client_encoding="LATIN1").pgcode == "0A000"
    cluster.execute("INSERT INTO items VALUES (1)")
    assert find_stream_error(cluster, options={"publication_names": "missing"}).pgcode == "42704"
    assert list_slots(cluster) == ["consumer"]


def test_only_replication_role_uses_slots(cluster):
    cluster.execute(f"CREATE ROLE reader LOGIN CREATEROLE PASSWORD '{PASSWORD}'; GRANT CREATE ON DATABASE lazyrep TO reader")
    with pytest.raises(psycopg2.OperationalError, match="permission denied to use replication slots"):
        connect_for_replication(cluster, user="reader")
    with contextlib.closing(cluster.connect(user="reader")) as connection:
        for sql in ("SELECT pg_drop_replication_slot('consumer')", "SELECT lazyrep_call_slots('drop', 'consumer')",
                    "SELECT pg_create_logical_replication_slot('other', 'pgoutput')", "CREATE ROLE other REPLICATION",
                    "CREATE PUBLICATION other FOR ALL TABLES", "CREATE PUBLICATION other FOR TABLE items",
                    "SELECT lazyrep_internal.store_replication('reader', true)", "TABLE lazyrep_internal.definition_history"):
            assert find_error(connection, sql).startswith("42501"), sql

    cluster.execute("ALTER ROLE reader REPLICATION BYPASSRLS; ALTER ROLE reader RENAME TO renamed")
    check_replicas(cluster, "SELECT rolreplication, rolbypassrls FROM pg_roles WHERE rolname = 'renamed'", [(True, True)])
    cluster.execute(f"ALTER ROLE renamed PASSWORD '{PASSWORD}'; INSERT INTO items VALUES (1)")
    assert read_rows(cluster, user="renamed") == [[("1",)]]
    with contextlib.closing(connect_for_replication(cluster, user="renamed")) as connection:
        # Neither the tables nor the slots of a replica's own server are accessible.
        for sql in ("TABLE items", "SELECT lazyrep_pg_drop_replication_slot('lazyrep_page_inventory')",
                    "SELECT pg_create_physical_replication_slot('other')"):
            assert find_error(connection, sql).startswith("42501"), sql

    cluster.execute("ALTER ROLE renamed NOREPLICATION")
    with pytest.raises(psycopg2.OperationalError, match="permission denied to use replication slots"):
        connect_for_replication(cluster, user="renamed")
    cluster.execute("ALTER ROLE renamed REPLICATION; REVOKE CREATE ON DATABASE lazyrep FROM renamed")
    cluster.execute("DROP ROLE renamed")
    cluster.run_command("verify")


def test_createrole_cannot_alter_replication_role(cluster):
    cluster.execute(f"CREATE ROLE creator LOGIN CREATEROLE PASSWORD '{PASSWORD}';"
                    f" CREATE ROLE warehouse LOGIN REPLICATION PASSWORD '{PASSWORD}'")
    with contextlib.closing(cluster.connect(user="creator")) as connection:
        for sql in ("ALTER ROLE warehouse PASSWORD 'other'", "ALTER ROLE warehouse RENAME TO other",
                    "DO $$ BEGIN ALTER ROLE warehouse PASSWORD 'other'; END $$"):
            assert find_error(connection, sql).startswith("42501"), sql
        execute(connection, "CREATE ROLE ordinary; ALTER ROLE ordinary PASSWORD 'other'; DROP ROLE ordinary")
    with contextlib.closing(cluster.connect(user="warehouse")) as connection:
        execute(connection, "ALTER ROLE warehouse PASSWORD 'other'")
    cluster.execute("ALTER ROLE warehouse NOLOGIN")
    cluster.execute("DROP ROLE warehouse, creator")


def test_slot_has_one_consumer(cluster):
    with Consumer(cluster):
        assert find_stream_error(cluster, dispatcher=2).pgcode == "55006"
        with contextlib.closing(cluster.connect(dispatcher=2)) as connection:
            assert find_error(connection, "SELECT pg_drop_replication_slot('consumer')").startswith("55006")
            assert execute(connection, "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots") == [(True,)]
        wait_until_inactive(cluster)


def test_streams_beyond_the_limit_are_refused(cluster):
    cluster.execute("INSERT INTO items VALUES (1)")
    with contextlib.ExitStack() as stack:
        for index in range(STREAMS_PER_REPLICA * cluster.replica_count):
            connection = stack.enter_context(contextlib.closing(connect_for_replication(cluster)))
            execute(connection, f"CREATE_REPLICATION_SLOT slot_{index} TEMPORARY LOGICAL pgoutput")
        assert find_stream_error(cluster).pgcode == "53300"
    wait_for_result(lambda: find_stream_error(cluster) is None, "a free connection")


def test_exported_snapshot_precedes_stream(cluster):
    cluster.execute("INSERT INTO items VALUES (1)")
    with contextlib.closing(connect_for_replication(cluster)) as connection:
        [(_, _, snapshot_name, _)] = execute(connection, "CREATE_REPLICATION_SLOT other LOGICAL pgoutput")
        cluster.execute("INSERT INTO items VALUES (2)")
        with contextlib.closing(cluster.connect(dispatcher=2)) as reader:
            execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT %s", (snapshot_name,))
            assert execute(reader, "TABLE items") == [(1,)]
        assert read_rows(cluster, slot="other") == [[("2",)]]
        execute(connection, "DROP_REPLICATION_SLOT other WAIT")


def test_temporary_and_incomplete_slots_end(cluster):
    with contextlib.closing(connect_for_replication(cluster)) as connection:
        execute(connection, "CREATE_REPLICATION_SLOT brief TEMPORARY LOGICAL pgoutput NOEXPORT_SNAPSHOT")
        execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        assert try_execute(connection, "CREATE_REPLICATION_SLOT incomplete LOGICAL pgoutput USE_SNAPSHOT")[1] == "25001"
        wait_for_result(lambda: list_slots(cluster) == ["brief", "consumer"], "the drop of the incomplete slot")
    wait_for_result(lambda: list_slots(cluster) == ["consumer"], "the drop of the temporary slot")


def test_pg_recvlogical_and_lag(cluster):
    cluster.execute("INSERT INTO items VALUES (12345); CREATE TABLE IF NOT EXISTS unrelated ()")
    cluster.execute("INSERT INTO items VALUES (67890)")
    wait_for_result(lambda: [slot["lag_versions"] for slot in cluster.get_status()["slots"]] == [2], "the lag in status")
    assert get_metric(cluster, "certifier-1", "certifier_slot_lag_versions") == 2
    assert "slot consumer: inactive, 2 versions" in cluster.run_command("status").stdout

    end_lsn = get_end_lsn(cluster)
    output = subprocess.run(
        [get_program_path("pg_recvlogical"), f"--dbname=postgresql://lazyrep:{PASSWORD}@127.0.0.1:{cluster.port}/lazyrep",
         "--slot=consumer", "--start", "--no-loop", "--file=-", f"--endpos={end_lsn >> 32:X}/{end_lsn & 0xffffffff:X}",
         "--option=proto_version=1", "--option=publication_names=changes"], check=True, capture_output=True, timeout=90).stdout

    assert 0 < output.index(b"12345") < output.index(b"67890")
    wait_for_result(lambda: get_metric(cluster, "certifier-1", "certifier_slot_lag_versions") == 0, "no lag")


def test_applier_deletes_without_replica_identity(cluster):
    """The deletion precedes the publication of its table, and its commit follows it, as in a log of release 0.2.0.

    A logged publication aborts that writer, so this one is created on each server's own socket.
    """
    def execute_on_servers(sql):
        for replica in 1, 2:
            cluster.wait_for_replica(replica)
            execute_on_server(cluster, f"replica-{replica}",
                              f"SET TRANSACTION READ WRITE; SET session_replication_role = replica; {sql}; COMMIT")

    cluster.execute("DROP PUBLICATION changes; CREATE TABLE notes (id int); INSERT INTO notes VALUES (1), (2)")
    # A transaction under the lease would commit in place, without the applier.
    wait_for_lease_release(cluster)
    with contextlib.closing(cluster.connect(replica=2)) as connection:
        execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM notes WHERE id = 1")
        execute_on_servers("CREATE PUBLICATION unlogged_changes FOR ALL TABLES")
        execute(connection, "COMMIT")
        check_replicas(cluster, "TABLE notes", [(2,)])
        assert find_error(connection, "DELETE FROM notes").startswith("55000")
        execute_on_servers("DROP PUBLICATION unlogged_changes")

        execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM notes")
        cluster.execute("CREATE PUBLICATION changes FOR ALL TABLES", replica=1)
        assert find_error(connection, "COMMIT").startswith("40001")
        check_replicas(cluster, "TABLE notes", [(2,)])
    cluster.execute("DROP TABLE notes")
