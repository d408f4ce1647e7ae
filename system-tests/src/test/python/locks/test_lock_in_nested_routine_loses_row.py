"""One READ COMMITTED statement that copies a table, and locks it in another routine, loses a row.

Trigger: a DO block copies a table and waits for a row lock, while another session inserts a row. It then calls a
  procedure with LOCK TABLE and DELETE.
Expected: the job gets 40001, or copies the row. One server at this level loses the row too.
Former cause: StatementVersions knows the order of a read and a lock only between statements, and within one routine.
"""

import concurrent.futures

import pytest

from support.sql import execute, try_execute
from support.waiting import wait_until

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
REMOVAL = "LOCK TABLE scans; DELETE FROM scans"


@pytest.mark.cluster(dispatchers=1)
def test_lock_in_nested_routine_loses_row(cluster):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        job, writer = cluster.connect(), cluster.connect()
        execute(job, f"""
            CREATE TABLE scans (id int PRIMARY KEY);
            CREATE TABLE archive (id int);
            CREATE TABLE jobs (id int PRIMARY KEY);
            INSERT INTO jobs VALUES (1);
            CREATE PROCEDURE delete_scans() LANGUAGE plpgsql AS 'BEGIN {REMOVAL}; END'""")
        execute(writer, f"{BEGIN}; TABLE jobs FOR UPDATE")
        home = int(execute(writer, "SHOW lazyrep.last_replica")[0][0].removeprefix("replica-"))
        removal = "CALL delete_scans()"
        block = f"DO 'BEGIN INSERT INTO archive TABLE scans; PERFORM FROM jobs FOR UPDATE; {removal}; END'"
        future = executor.submit(try_execute, job, f"{BEGIN}; {block}; COMMIT")
        if not wait_until(lambda: cluster.execute("SELECT 1 FROM pg_locks WHERE NOT granted", replica=home), 20):
            raise RuntimeError("the job did not wait for a lock")
        execute(writer, "INSERT INTO scans VALUES (1); COMMIT")
        _, error = future.result(30)
        job.close()
        rows = cluster.execute("TABLE scans UNION TABLE archive")
    assert rows == [(1,)], f"SQLSTATE of the job: {error}; rows of both tables: {rows}"
