"""An online import stores other values than the source, if the source has a cast from text to a column's type.

Trigger: the source has CREATE CAST (text AS bytea) WITHOUT FUNCTION, with which an application can bind strings to
  bytea columns. The check accepts it. The source writes such a column while the import follows it.
Expected: the cluster has the source's bytes, or the check refuses the cast.
Former cause: ImageQuery.Column.formatCast converts pgoutput's text with CAST(text AS type), which prefers an entry of
  pg_cast to the type's input function.
"""

import pytest

from support.imports import ImportProcess, Source, run_import

QUERY = "SELECT id, encode(barcode, 'hex') FROM tickets ORDER BY id"


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_user_cast_changes_imported_values(cluster):
    with Source(cluster) as source:
        source.execute(r"""CREATE TABLE tickets (id int PRIMARY KEY, fan text, barcode bytea);
            INSERT INTO tickets VALUES (1, NULL, '\x0102')""")
        source.execute("CREATE CAST (text AS bytea) WITHOUT FUNCTION AS ASSIGNMENT")
        with ImportProcess(cluster, source, "--online", "--cutover-timeout=30") as importer:
            try:
                importer.wait_until_following()
            except RuntimeError:
                if "cannot be replicated:" in importer.read_output():
                    return
                raise
            source.execute("UPDATE tickets SET fan = 'ann'")
            exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=30")
            if exit_code != 0:
                assert not source.is_closed(), f"the cutover was refused: {output}"
                return
            import_exit_code = importer.wait_for_exit()
        expected, actual = source.execute(QUERY), cluster.execute(QUERY)
        assert actual == expected, (
            f"the source has {expected} and the cluster {actual}; "
            f"--cutover exited with 0 and --online with {import_exit_code}")
