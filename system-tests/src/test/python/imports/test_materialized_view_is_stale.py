"""After an online import, a materialized view lacks a refresh that the source had acknowledged.

Trigger: the source sells a seat and runs REFRESH MATERIALIZED VIEW while the import follows it.
Expected: the cluster's view has the source's rows once the cutover has succeeded.
Former cause: logical decoding omits REFRESH, Cutover.prepareLastChanges refreshes no view, and list-summaries.sql omits
  relkind 'm' from the comparison. OnlineImport.followSource only prints a reminder.
"""

import pytest

from support.imports import ImportProcess, Source, run_import

SALE = """UPDATE seats SET fan = 'ann' WHERE id = 1; REFRESH MATERIALIZED VIEW CONCURRENTLY free_seats;
    REFRESH MATERIALIZED VIEW offers; REFRESH MATERIALIZED VIEW summary;
    REFRESH MATERIALIZED VIEW emptied WITH NO DATA"""
QUERY = """SELECT ARRAY(SELECT id FROM free_seats ORDER BY id), count(*), sum(id), (TABLE summary),
    (SELECT relispopulated FROM pg_class WHERE relname = 'emptied') FROM offers"""


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_materialized_view_is_stale(cluster):
    with Source(cluster) as source:
        source.execute("""CREATE TABLE seats (id int PRIMARY KEY, fan text);
            INSERT INTO seats SELECT generate_series(1, 3);
            CREATE MATERIALIZED VIEW free_seats AS SELECT id FROM seats WHERE fan IS NULL;
            CREATE UNIQUE INDEX ON free_seats (id);
            -- Its 20 MB need two writesets.
            CREATE MATERIALIZED VIEW offers AS
                SELECT id, repeat('x', 1000) FROM free_seats, generate_series(1, 10000) WITH NO DATA;
            -- pg_depend omits this input of summary.
            CREATE FUNCTION count_free_seats() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM public.free_seats';
            CREATE MATERIALIZED VIEW summary AS SELECT count_free_seats() WITH NO DATA;
            CREATE MATERIALIZED VIEW emptied AS TABLE seats""")
        with ImportProcess(cluster, source, "--online", "--cutover-timeout=30") as importer:
            importer.wait_until_following()
            source.execute(SALE)
            exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=30")
            if exit_code != 0:
                assert not source.is_closed(), f"the cutover was refused: {output}"
                return
            import_exit_code = importer.wait_for_exit()
        expected, actual = source.execute(QUERY), cluster.execute(QUERY)
        assert actual == expected and import_exit_code == 0, (
            f"the views have {expected} in the source and {actual} in the cluster; "
            f"the import exited with {import_exit_code}")
