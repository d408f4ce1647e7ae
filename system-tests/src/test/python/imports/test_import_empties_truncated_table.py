"""An offline import never copies a small table as empty because the source has reloaded it when pg_dump starts.

Trigger: a job that still runs in the source reloads a table below 8 MB with TRUNCATE and INSERT in one transaction, or replaces
it. It commits after the import's snapshot and before pg_dump locks the table.

Former cause: pg_dump and the comparison both read the new file with the old snapshot, and agreed on 0 rows. The files of small
tables were compared with the snapshot's only before pg_dump had a lock.
"""

import contextlib

import pytest

from support.cluster import Cluster
from support.imports import ImportProcess, Source
from support.sql import execute

ROW_COUNT = 100
RELOAD = f"BEGIN; TRUNCATE prices; INSERT INTO prices SELECT n, 50 FROM generate_series(1, {ROW_COUNT}) n; COMMIT"
REPLACE = RELOAD.replace("TRUNCATE prices", "DROP TABLE prices; CREATE TABLE prices (id int, cents int)")


def import_beside(change_sql):
    """Runs `change_sql` in the source when pg_dump starts. Returns the exit code, the cluster's rows and the output."""
    with Cluster(replicas=1, dispatchers=1, settings={"node.pin_local_cores": "false"}) as cluster, \
            Source(cluster) as source, contextlib.closing(source.connect()) as job:
        source.execute("CREATE TABLE prices (id int, cents int)")
        source.execute(RELOAD)
        with ImportProcess(cluster, source) as importer:
            importer.wait_for_output("Dumping one snapshot")
            execute(job, change_sql)
            exit_code = importer.wait_for_exit()
            row_count = cluster.retry_transaction("SELECT count(*) FROM prices")[0][0] if exit_code == 0 else None
            return exit_code, row_count, importer.read_output()


@pytest.mark.parametrize("change_sql", [RELOAD, REPLACE], ids=["truncate", "replace"])
def test_import_has_rows_or_fails(change_sql):
    exit_code, row_count, output = import_beside(change_sql)
    assert row_count == ROW_COUNT or (exit_code == 1 and "repeat the import" in output), (
        f"import exited with {exit_code} and copied {row_count} rows: {output}")


def test_control_with_delete():
    exit_code, row_count, output = import_beside(RELOAD.replace("TRUNCATE", "DELETE FROM"))
    assert (exit_code, row_count) == (0, ROW_COUNT), output
