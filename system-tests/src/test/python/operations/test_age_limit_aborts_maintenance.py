"""VACUUM and pg_dump outlast postgres.max_transaction_age_ms, and other transactions do not.

Trigger: either takes longer than the limit, which is 30 minutes by default.
Former cause: BackendPool.sweep aborted every borrower of a backend at that age.
"""

import subprocess
import time

import psycopg2.extensions
import pytest

from support.imports import get_program_path
from support.sql import execute_all, try_execute

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1, settings={"postgres.max_transaction_age_ms": 3000})


def test_vacuum_outlasts_age_limit(cluster):
    cluster.execute("CREATE TABLE seats (id int) WITH (autovacuum_enabled = off)")
    cluster.execute("INSERT INTO seats SELECT generate_series(1, 10000)")
    connection = cluster.connect()
    # Each of its 56 pages is followed by a delay of at least 100 ms.
    execute_all(connection, "SET vacuum_cost_delay = 100", "SET vacuum_cost_limit = 1")
    start_time = time.monotonic()
    _, sqlstate = try_execute(connection, "VACUUM seats")
    assert sqlstate is None, f"VACUUM failed with {sqlstate}"
    assert time.monotonic() - start_time > 5, "VACUUM has ended before the limit"


def test_dump_outlasts_age_limit(cluster):
    cluster.execute("CREATE TABLE notes (id int, note text); CREATE TABLE seats (id int)")
    cluster.execute("INSERT INTO notes SELECT id, repeat('x', 100) FROM generate_series(1, 5000) id")
    command = [get_program_path("pg_dump"), psycopg2.extensions.make_dsn(**cluster.get_connection_options())]
    with subprocess.Popen(command, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as dump:
        # The unread pipe stops the dump in its first table, until a younger transaction has reached the limit.
        dump.stdout.readline()
        for statements in (["BEGIN READ ONLY"],
                           ["SET statement_timeout = 0", "SET idle_in_transaction_session_timeout = 0", "BEGIN"]):
            connection = cluster.connect()
            execute_all(connection, *statements)
            assert try_execute(connection, "SELECT pg_sleep(60)")[1] == "25P04", statements
        output, errors = dump.communicate(timeout=60)
    assert dump.returncode == 0, errors
    assert "COPY public.seats" in output
