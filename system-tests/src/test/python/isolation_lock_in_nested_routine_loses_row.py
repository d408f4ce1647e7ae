#!/usr/bin/python3
"""One READ COMMITTED statement that copies a table, and locks it in another routine, loses a row.

Trigger: a DO block copies a table and waits for a row lock, while another session inserts a row. It then calls a
  procedure with LOCK TABLE and DELETE. In the control, those commands are in the block.
Expected: the job gets 40001, or copies the row. One server at this level loses the row too.
Actual: the job commits, and the row is in neither table.
Cause: StatementVersions knows the order of a read and a lock only between statements, and within one routine.
"""

import concurrent.futures

from harness import Cluster, execute, run_reproducer, wait_until
from isolation_support import try_execute

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
REMOVAL = "LOCK TABLE scans; DELETE FROM scans"


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        job, writer = cluster.connect(), cluster.connect()
        execute(job, f"""
            CREATE TABLE scans (id int PRIMARY KEY);
            CREATE TABLE archive (id int);
            CREATE TABLE jobs (id int PRIMARY KEY);
            INSERT INTO jobs VALUES (1);
            CREATE PROCEDURE delete_scans() LANGUAGE plpgsql AS 'BEGIN {REMOVAL}; END'""")
        execute(writer, f"{BEGIN}; TABLE jobs FOR UPDATE")
        home = int(execute(writer, "SHOW lazyrep.last_replica")[0][0].removeprefix("replica-"))
        removal = REMOVAL if is_control else "CALL delete_scans()"
        block = f"DO 'BEGIN INSERT INTO archive TABLE scans; PERFORM FROM jobs FOR UPDATE; {removal}; END'"
        future = executor.submit(try_execute, job, f"{BEGIN}; {block}; COMMIT")
        if not wait_until(lambda: cluster.execute("SELECT 1 FROM pg_locks WHERE NOT granted", replica=home), 20):
            raise RuntimeError("the job did not wait for a lock")
        execute(writer, "INSERT INTO scans VALUES (1); COMMIT")
        _, error = future.result(30)
        job.close()
        rows = cluster.execute("TABLE scans UNION TABLE archive")
    return rows == [(1,)], f"SQLSTATE of the job: {error}; rows of both tables: {rows}"


run_reproducer(reproduce)
