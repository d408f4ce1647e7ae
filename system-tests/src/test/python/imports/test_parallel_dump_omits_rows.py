"""`pg_dump --jobs` exits with 0 and omits a table's rows, or a column's values, beside a migration.

Trigger: the dump runs on another replica than the home. Before a worker reaches a table, a migration replaces that table or
  one of its columns in several transactions.
Expected: the dump is complete or fails, as on one server.
Former cause: the applier aborts the dump's leader, whose ACCESS SHARE locks are the dump's only protection. The leader sends
  no further statement, and the transactions that had imported its snapshot continued.
"""

import contextlib
import os
import re
import signal
import subprocess
import threading

import psycopg2.extensions
import pytest

from support.cluster import Cluster
from support.imports import DATABASE, Source, get_program_path
from support.sql import execute, execute_all, try_execute
from support.waiting import wait_until

# pg_dump starts with the largest tables, so these occupy both workers.
SCHEMA = """
    CREATE TABLE events AS SELECT n, md5(n::text) || md5(n || 'x') AS note FROM generate_series(1, 150000) n;
    CREATE TABLE fans AS TABLE events;
    CREATE TABLE seats (id int PRIMARY KEY, fan text);
    INSERT INTO seats VALUES (1, 'ann'), (2, 'bob')"""
MIGRATIONS = {
    "table": ["CREATE TABLE new_seats (LIKE seats INCLUDING ALL)", "INSERT INTO new_seats TABLE seats",
              "ALTER TABLE seats RENAME TO old_seats", "ALTER TABLE new_seats RENAME TO seats"],
    "column": ["ALTER TABLE seats ADD new_fan varchar(50)", "UPDATE seats SET new_fan = fan",
               "ALTER TABLE seats DROP fan", "ALTER TABLE seats RENAME new_fan TO fan"]}
EXPECTED_ROWS = "1\tann\n2\tbob\n"


def dump_beside_migration(run_sql, dsn, directory, statements):
    """Returns the dumped rows of seats, or None if pg_dump has failed. The pause stands for a dump of large tables."""
    run_sql(SCHEMA)
    run_sql("ANALYZE events, fans, seats")
    dump = subprocess.Popen(
        [get_program_path("pg_dump"), "--jobs=2", "--format=directory", "--compress=9", f"--file={directory}", dsn],
        start_new_session=True)
    migration = threading.Thread(target=lambda: [run_sql(sql) for sql in statements])
    try:
        wait_until(lambda: len(list(directory.glob("*.dat.gz"))) >= 2, 60, 0.001)
        os.killpg(dump.pid, signal.SIGSTOP)
        if len(list(directory.glob("*.dat.gz"))) != 2:
            raise RuntimeError("the dump was not paused in its first two tables")
        migration.start()
        migration.join(10)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(dump.pid, signal.SIGCONT)
    exit_code = dump.wait(120)
    migration.join(60)
    if run_sql("SELECT id, fan FROM seats ORDER BY id") != [(1, "ann"), (2, "bob")]:
        raise RuntimeError("the migration has changed the rows")
    if exit_code != 0:
        return None
    script = subprocess.check_output([get_program_path("pg_restore"), "--table=seats", "--file=-", directory], text=True)
    return re.search(r"FROM stdin;\n(.*?)\\\.", script, re.S)[1]


def find_other_replica(cluster):
    """Returns the number of the replica that is not the home."""
    cluster.retry_transaction("CREATE TABLE first_table ()")
    return 2 if cluster.get_status()["home"]["replica"] == "replica-1" else 1


def dump_cluster(cluster, directory, statements):
    dsn = psycopg2.extensions.make_dsn(**cluster.get_connection_options(replica=find_other_replica(cluster)))
    return dump_beside_migration(cluster.retry_transaction, dsn, directory, statements)


@pytest.mark.parametrize("replaced_object", MIGRATIONS)
def test_dump_is_complete_or_fails(shared_cluster, tmp_path, replaced_object):
    rows = dump_cluster(shared_cluster, tmp_path / "dump", MIGRATIONS[replaced_object])
    assert rows in (EXPECTED_ROWS, None), f"pg_dump exited with 0, and its rows of seats are {rows!r}"


@pytest.mark.parametrize("statements", [[], ["CREATE TABLE passes (id int)", "ALTER TABLE passes ADD fan text"]])
def test_control_without_migration_of_dumped_table(shared_cluster, tmp_path, statements):
    assert dump_cluster(shared_cluster, tmp_path / "dump", statements) == EXPECTED_ROWS


@pytest.mark.parametrize("exporter_end, migration, expected", [
    ("COMMIT", "ALTER TABLE seats ADD price int", ([(2,)], None)),
    ("ROLLBACK", "INSERT INTO seats VALUES (3)", ([(2,)], None)),
    (None, "ALTER TABLE seats ADD price int", (None, "40001"))])
def test_importer_fails_only_after_abort_and_schema_change(shared_cluster, exporter_end, migration, expected):
    replica = find_other_replica(shared_cluster)
    shared_cluster.execute("CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1), (2)")
    with (contextlib.closing(shared_cluster.connect(replica=replica)) as exporter,
          contextlib.closing(shared_cluster.connect(dispatcher=2)) as importer):
        execute(exporter, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        [(snapshot_id,)] = execute(exporter, "SELECT pg_export_snapshot()")
        execute(exporter, "SELECT FROM seats")
        assert exporter.notices == []
        execute_all(importer, "BEGIN ISOLATION LEVEL REPEATABLE READ", f"SET TRANSACTION SNAPSHOT '{snapshot_id}'")
        if exporter_end:
            execute(exporter, exporter_end)
        shared_cluster.retry_transaction(migration)
        shared_cluster.retry_transaction("SELECT random() FROM seats", replica=replica)
        assert try_execute(importer, "SELECT count(*) FROM seats") == expected


def test_control_on_one_server(tmp_path):
    with Cluster(engine="embedded", replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        dsn = f"host=127.0.0.1 port={source.port} user=postgres dbname={DATABASE}"
        assert dump_beside_migration(source.execute, dsn, tmp_path / "dump", MIGRATIONS["table"]) in (EXPECTED_ROWS, None)
