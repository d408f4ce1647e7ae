"""After the import of one regclass value of a dropped table, no table can be dropped.

Trigger: the source has an audit table with a regclass column that names a table which was dropped later.
Expected: the import reports the value, or DROP TABLE of an unrelated table succeeds afterwards.
Former cause: lazyrep_internal.check_dropped_references refuses a DROP if any stored value is dangling, also one that
  was dangling before. The import does not check stored values.
"""

import psycopg2
import pytest

from support.imports import Source, run_import


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_imported_dangling_regclass_blocks_drop(cluster):
    with Source(cluster) as source:
        source.execute("""CREATE TABLE audit (id int PRIMARY KEY, relation regclass); CREATE TABLE unrelated (id int);
            SELECT count(lo_unlink(lo_create(0))) FROM generate_series(1, 3000);
            CREATE TABLE old_seats (id int); INSERT INTO audit VALUES (1, 'old_seats')""")
        source.execute("DROP TABLE old_seats")
        exit_code, output = run_import(cluster, source)
        print(output)
        if exit_code != 0:
            assert "public.audit cannot be replicated: it refers to an object" in output, output
            return
        try:
            cluster.execute("DROP TABLE unrelated")
        except psycopg2.Error as error:
            pytest.fail(f"the import exited with 0, and DROP TABLE unrelated gave {error.pgcode} {error}")
