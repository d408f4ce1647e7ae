"""A snapshot is shared between sessions, as pg_dump --jobs needs.

Former cause: the dispatcher refused SET TRANSACTION SNAPSHOT, because the id named no replica.
"""

import concurrent.futures
import itertools
import re
import subprocess
import threading

import psycopg2.extensions
import pytest

from support.imports import get_program_path
from support.known_issues import known_issue
from support.sql import execute, execute_all, retry_transaction, try_execute

TABLE_NAMES = [f"ledger_{index}" for index in range(6)]


def insert_into_all_tables(cluster, first_id, stop_event):
    connection = cluster.connect()
    for row_id in itertools.count(first_id):
        if stop_event.is_set():
            return
        retry_transaction(connection, ";".join(f"INSERT INTO {name} VALUES ({row_id})" for name in TABLE_NAMES))


def dump_row_ids(cluster, directory):
    """Returns the set of ids of each table."""
    dsn = psycopg2.extensions.make_dsn(**cluster.get_connection_options())
    dump = subprocess.run([get_program_path("pg_dump"), "--jobs=4", "--format=directory", f"--file={directory}", dsn],
                          text=True, capture_output=True, timeout=120)
    assert dump.returncode == 0, dump.stderr
    script = subprocess.check_output([get_program_path("pg_restore"), "--file=-", directory], text=True)
    return [frozenset(rows.split()) for rows in re.findall(r"FROM stdin;\n(.*?)\\\.", script, re.S)]


@pytest.mark.cluster(replicas=3, dispatchers=1)
def test_parallel_dump_is_consistent_beside_writers(cluster, tmp_path):
    for name in TABLE_NAMES:
        cluster.execute(f"CREATE TABLE {name} (id int PRIMARY KEY); INSERT INTO {name} VALUES (0)")
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        writers = [executor.submit(insert_into_all_tables, cluster, first_id, stop_event) for first_id in (1, 10 ** 9)]
        try:
            dumps = [dump_row_ids(cluster, tmp_path / str(index)) for index in range(4)]
        finally:
            stop_event.set()
    for writer in writers:
        writer.result()
    for tables in dumps:
        assert tables == [tables[0]] * len(TABLE_NAMES), f"row counts of one dump: {list(map(len, tables))}"
    assert dumps[0][0] < dumps[-1][0], "no writer has committed between the dumps"


@pytest.mark.cluster(replicas=2, dispatchers=2)
def test_imported_snapshot(cluster):
    cluster.execute("CREATE TABLE seats (id int PRIMARY KEY); CREATE TABLE holds (id int PRIMARY KEY)")
    cluster.execute("INSERT INTO seats VALUES (1); INSERT INTO holds VALUES (1)")
    exporter = cluster.connect(replica=2)
    execute(exporter, "BEGIN READ ONLY")
    snapshot_id = execute(exporter, "SELECT pg_export_snapshot()")[0][0]
    cluster.execute("INSERT INTO seats VALUES (2)")
    cluster.execute("TRUNCATE holds")
    importer = cluster.connect(dispatcher=2, replica=1)
    import_statement = f"SET TRANSACTION SNAPSHOT '{snapshot_id}'"

    def run_in_snapshot(sql):
        execute_all(importer, "BEGIN", import_statement)
        result = try_execute(importer, sql)
        execute(importer, "ROLLBACK")
        return result

    assert run_in_snapshot("SELECT id FROM seats") == ([(1,)], None)
    assert run_in_snapshot("SELECT id FROM holds") == (None, "40001"), "the truncated table appears empty"
    assert run_in_snapshot("DELETE FROM seats") == (None, "25006")
    assert run_in_snapshot("SET TRANSACTION READ WRITE") == (None, "25001")
    assert run_in_snapshot(import_statement) == (None, "25001")
    assert execute(importer, "SELECT count(*) FROM seats") == [(2,)]
    assert execute(importer, "SHOW lazyrep.last_replica") == [("replica-1",)]

    execute(exporter, "COMMIT")
    for begin, statement, expected_states in (
            ("BEGIN ISOLATION LEVEL READ COMMITTED", import_statement, {"0A000"}),
            ("BEGIN", import_statement, {"22023", "42704"}),  # PostgreSQL 17 has changed the code.
            ("BEGIN", "SET TRANSACTION SNAPSHOT '00000003-00000001-1'", {"22023"}),
            ("BEGIN", "SET TRANSACTION SNAPSHOT '00000003-00000001-1@replica-9'", {"22023"})):
        execute(importer, begin)
        assert try_execute(importer, statement)[1] in expected_states, (begin, statement)
        execute(importer, "ROLLBACK")


@pytest.mark.parametrize("begin, statements, expected_state", [
    ("BEGIN", ["COMMIT AND CHAIN"], None),
    ("BEGIN", ["ROLLBACK AND CHAIN"], None),
    ("BEGIN", ["SAVEPOINT s", "SET TRANSACTION READ ONLY", "ROLLBACK TO s", "COMMIT AND CHAIN"], None),
    ("BEGIN", ["SAVEPOINT s", "ROLLBACK TO s"], "25006"),
    ("BEGIN", ["SET TRANSACTION READ ONLY", "COMMIT AND CHAIN"], "25006"),
    ("BEGIN READ ONLY", ["COMMIT AND CHAIN"], "25006")])
def test_chain_keeps_declared_access_mode(shared_cluster, begin, statements, expected_state):
    shared_cluster.execute("CREATE TABLE seats (id int PRIMARY KEY)")
    exporter, importer = shared_cluster.connect(), shared_cluster.connect()
    execute(exporter, "BEGIN READ ONLY")
    snapshot_id = execute(exporter, "SELECT pg_export_snapshot()")[0][0]
    execute_all(importer, begin, f"SET TRANSACTION SNAPSHOT '{snapshot_id}'", "SELECT FROM seats", *statements)
    assert try_execute(importer, "INSERT INTO seats VALUES (1)")[1] == expected_state
    execute(importer, "COMMIT")
    execute(exporter, "COMMIT")
    assert shared_cluster.execute("SELECT id FROM seats") == ([] if expected_state else [(1,)])


def read_in_dump_after_truncate(cluster, replica, lock_timeout):
    """Sends the statements of the leader of pg_dump --jobs, a TRUNCATE, and then those of a worker."""
    cluster.execute("CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
    leader, worker, migration = cluster.connect(replica=replica), cluster.connect(), cluster.connect()
    begin = "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY"
    execute(leader, begin)
    snapshot_id = execute(leader, "SELECT pg_export_snapshot()")[0][0]
    execute(leader, "LOCK TABLE seats IN ACCESS SHARE MODE")
    execute_all(worker, begin, f"SET TRANSACTION SNAPSHOT '{snapshot_id}'")
    execute(migration, f"SET lock_timeout = '{lock_timeout}'")
    try_execute(migration, "TRUNCATE seats")
    return try_execute(worker, "LOCK TABLE seats IN ACCESS SHARE MODE; SELECT id FROM seats")


@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_dump_at_home_delays_truncate(cluster):
    assert read_in_dump_after_truncate(cluster, replica=1, lock_timeout="500ms") == ([(1,)], None)


@known_issue(r"the worker's result: \(None, '40001'\)")
@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_dump_away_from_home_delays_truncate(cluster):
    """Cause: an ACCESS SHARE lock on another replica than the home does not delay DDL."""
    result = read_in_dump_after_truncate(cluster, replica=2, lock_timeout="60s")
    assert result == ([(1,)], None), f"the worker's result: {result}"
