#!/usr/bin/python3
"""After an online import has streamed one regclass value of a dropped table, no table can be dropped.

Class: other broken promise. Promises: O23, S1.
Trigger: during an online import, the source logs the regclass of a table that was dropped before the import.
  In the control that table still exists.
Expected: the import reports the value and resumes without it, and DROP TABLE of an unrelated table succeeds.
Actual: the import exits with 0, and DROP TABLE of an unrelated table gets 0A000.
Cause: activate-import.sql checks only the first copy.
"""

import psycopg2

from adoption_support import ImportProcess, Source, run_import
from harness import Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute("""CREATE TABLE audit (id int PRIMARY KEY, relation regclass);
            CREATE TABLE unrelated (id int PRIMARY KEY);
            SELECT count(pg_nextoid('pg_am', 'oid', 'pg_am_oid_index')) FROM generate_series(1, 50000)""")
        [(table_id,)] = source.execute("CREATE TABLE old_seats (id int PRIMARY KEY); SELECT 'old_seats'::regclass::oid")
        if not is_control:
            source.execute("DROP TABLE old_seats")
        with ImportProcess(cluster, source, "--online", "--cutover-timeout=30") as importer:
            importer.wait_until_following()
            source.execute("INSERT INTO audit VALUES (1, %s)", [table_id])
            run_import(cluster, source, "--cutover")
            if importer.wait_for_exit() != 0:
                output = importer.read_output()
                if is_control or "audit cannot be replicated" not in output or source.is_closed():
                    return False, f"the import was refused: {output}"
                source.execute("UPDATE audit SET relation = 'audit'")
                exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=60")
                if exit_code != 0:
                    return False, f"the import did not resume after the row was corrected: {output}"
        try:
            cluster.execute("DROP TABLE unrelated")
        except psycopg2.Error as error:
            return False, f"the import exited with 0, and DROP TABLE unrelated gave {error.pgcode} {error}"
        return True, "DROP TABLE unrelated succeeded"


run_reproducer(reproduce)
