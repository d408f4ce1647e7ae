"""One READ COMMITTED procedure that copies a table with MERGE, and then locks and empties it, loses a row.

Promise: a migration that reads and then locks a table misses no row.
Trigger: the procedure reads the table with MERGE ... USING and waits for a row lock, while another session inserts a
  row. It then runs LOCK TABLE and DELETE. SELECT.
Expected: the job gets 40001, or copies the row. One server at this level loses the row too.
Former cause: only the names that follow FROM, TABLE or ONLY in a statement counted as read. See LockOrder.
"""

import concurrent.futures

import pytest

from support.sql import execute, try_execute
from support.waiting import wait_until

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
MERGE = "MERGE INTO archive USING scans ON archive.id = scans.id WHEN NOT MATCHED THEN INSERT VALUES (scans.id)"


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_merge_before_lock_loses_row(shared_cluster):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        job, writer = shared_cluster.connect(), shared_cluster.connect()
        copy_sql = MERGE
        execute(job, f"""
            CREATE TABLE scans (id int PRIMARY KEY);
            CREATE TABLE archive (id int);
            CREATE TABLE jobs (id int PRIMARY KEY);
            INSERT INTO jobs VALUES (1);
            CREATE PROCEDURE archive_scans() LANGUAGE plpgsql
              AS 'BEGIN {copy_sql}; PERFORM FROM jobs FOR UPDATE; LOCK TABLE scans; DELETE FROM scans; END'""")
        execute(writer, f"{BEGIN}; TABLE jobs FOR UPDATE")
        future = executor.submit(try_execute, job, f"{BEGIN}; CALL archive_scans(); COMMIT")
        if not wait_until(lambda: shared_cluster.execute("SELECT 1 FROM pg_locks WHERE NOT granted"), 20):
            raise RuntimeError("the job did not wait for a lock")
        execute(writer, "INSERT INTO scans VALUES (1); COMMIT")
        _, error = future.result(30)
        job.close()
        rows = shared_cluster.execute("TABLE scans UNION TABLE archive")
    assert rows == [(1,)], f"SQLSTATE of the job: {error}; rows of both tables: {rows}"
