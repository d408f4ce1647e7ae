"""After an online import has streamed one regclass value of a dropped table, no table can be dropped.

Trigger: during an online import, the source logs the regclass of a table that was dropped before the import.
Expected: the import reports the value and resumes without it, and DROP TABLE of an unrelated table succeeds.
Former cause: activate-import.sql checks only the first copy.
"""

import psycopg2
import pytest

from support.imports import ImportProcess, Source, run_import


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_streamed_dangling_regclass_blocks_drop(cluster):
    with Source(cluster) as source:
        source.execute("""CREATE TABLE audit (id int PRIMARY KEY, relation regclass);
            CREATE TABLE unrelated (id int PRIMARY KEY);
            SELECT count(pg_nextoid('pg_am', 'oid', 'pg_am_oid_index')) FROM generate_series(1, 50000)""")
        [(table_id,)] = source.execute("CREATE TABLE old_seats (id int PRIMARY KEY); SELECT 'old_seats'::regclass::oid")
        source.execute("DROP TABLE old_seats")
        with ImportProcess(cluster, source, "--online", "--cutover-timeout=30") as importer:
            importer.wait_until_following()
            source.execute("INSERT INTO audit VALUES (1, %s)", [table_id])
            run_import(cluster, source, "--cutover")
            if importer.wait_for_exit() != 0:
                output = importer.read_output()
                if "audit cannot be replicated" not in output or source.is_closed():
                    pytest.fail(f"the import was refused: {output}")
                source.execute("UPDATE audit SET relation = 'audit'")
                exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=60")
                if exit_code != 0:
                    pytest.fail(f"the import did not resume after the row was corrected: {output}")
        try:
            cluster.execute("DROP TABLE unrelated")
        except psycopg2.Error as error:
            pytest.fail(f"the import exited with 0, and DROP TABLE unrelated gave {error.pgcode} {error}")
