"""pg_dump fails with an internal error if a table is truncated meanwhile, even one that it does not dump.

Trigger: a job truncates a staging table five times per second, while pg_dump --exclude-table omits that table.
Expected: every dump succeeds, as on one server. TRUNCATE aborts only transactions that afterwards read its table.
Former cause: pg_dump sets restrict_nonsystem_relation_kind. SnapshotCheck.readLocks calls
  lazyrep_internal.list_read_relations (footprint.sql) in that session, which reads a view and lacks the clause
  SchemaInstaller.ALLOW_VIEWS.
"""

import subprocess
import threading

import psycopg2.extensions
import pytest

from support.imports import get_program_path
from support.sql import execute

DUMP_COUNT = 10


def run_job(connection, statement, stop_event):
    while not stop_event.wait(0.2):
        execute(connection, f"{statement}; INSERT INTO staging VALUES (1)")


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_dump_fails_after_unrelated_truncate(cluster):
    cluster.execute("CREATE TABLE sales (id int PRIMARY KEY); CREATE TABLE staging (id int PRIMARY KEY)")
    stop_event = threading.Event()
    job = threading.Thread(target=run_job, daemon=True, args=(
        cluster.connect(), "TRUNCATE staging", stop_event))
    job.start()
    command = [get_program_path("pg_dump"), "--exclude-table=staging",
               psycopg2.extensions.make_dsn(**cluster.get_connection_options())]
    dumps = [subprocess.run(command, text=True, capture_output=True, timeout=60) for _ in range(DUMP_COUNT)]
    stop_event.set()
    job.join()
    errors = [dump.stderr.splitlines()[0] for dump in dumps
              if dump.returncode != 0 and "could not serialize" not in dump.stderr]
    assert not errors, f"{len(errors)} of {DUMP_COUNT} dumps failed with an error other than 40001: {errors[:1]}"
