"""After a leading LOCK TABLE of another table, a copy and a TRUNCATE in a routine must not destroy an acknowledged row.

Trigger: at snapshot isolation, a job locks `archive`, copies `tickets` into it, and truncates `tickets` in a DO block or a
function. A sale commits between the job's snapshot and its TRUNCATE.
Former cause: one leading lock exempted every table that the transaction took exclusively from certification.
"""

import contextlib

import pytest

from support.cluster import Cluster
from support.sql import execute_all, try_execute_all

SCHEMA = """CREATE TABLE tickets (fan text PRIMARY KEY); CREATE TABLE archive (fan text);
    CREATE FUNCTION clear_tickets() RETURNS void LANGUAGE plpgsql AS 'BEGIN TRUNCATE tickets; END'"""
COPY_TICKETS = "INSERT INTO archive SELECT * FROM tickets"
TRUNCATE_IN_BLOCK = "DO $$ BEGIN TRUNCATE tickets; END $$"
JOBS = {"block": (["LOCK TABLE archive", COPY_TICKETS], TRUNCATE_IN_BLOCK),
        "function": (["LOCK TABLE archive", f"{COPY_TICKETS} FOR UPDATE"], "SELECT clear_tickets()")}


@pytest.fixture(scope="module")
def cluster():
    with Cluster() as started_cluster:
        started_cluster.retry_transaction(SCHEMA)
        yield started_cluster


def archive_beside_sale(cluster, first_statements, truncation):
    """Returns the tickets in both tables."""
    cluster.retry_transaction("DELETE FROM archive; DELETE FROM tickets; INSERT INTO tickets VALUES ('A')")
    with contextlib.closing(cluster.connect()) as job:
        execute_all(job, "BEGIN", *first_statements)
        cluster.execute("INSERT INTO tickets VALUES ('B')", dispatcher=2)
        print("error of the job:", try_execute_all(job, truncation, "COMMIT"))
    return cluster.execute("TABLE tickets UNION ALL TABLE archive ORDER BY fan")


@pytest.mark.parametrize("job_name", JOBS)
def test_sold_ticket_survives(cluster, job_name):
    assert archive_beside_sale(cluster, *JOBS[job_name]) == [("A",), ("B",)]


def test_control_without_leading_lock(cluster):
    for statements, truncation in JOBS.values():
        assert archive_beside_sale(cluster, statements[1:], truncation) == [("A",), ("B",)]
