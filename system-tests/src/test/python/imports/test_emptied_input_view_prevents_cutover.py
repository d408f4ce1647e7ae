"""A cutover fails if a refreshed materialized view has an input that the source has emptied again.

Trigger: during the import, a job populates the view staged, refreshes totals from it, and empties staged.
Expected: the cutover succeeds.
Former cause: ViewRefresher refreshes only the views whose versions differ, and staged is unpopulated in both.
"""

import pytest

from support.imports import ImportProcess, Source, run_import


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_emptied_input_view_prevents_cutover(cluster):
    with Source(cluster) as source:
        source.execute("""CREATE TABLE sales (id int PRIMARY KEY);
            INSERT INTO sales VALUES (1), (2);
            CREATE MATERIALIZED VIEW staged AS TABLE sales WITH NO DATA;
            CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM staged WITH NO DATA""")
        with ImportProcess(cluster, source, "--online", "--cutover-timeout=30") as importer:
            importer.wait_until_following()
            source.execute("REFRESH MATERIALIZED VIEW staged; REFRESH MATERIALIZED VIEW totals")
            source.execute("REFRESH MATERIALIZED VIEW staged WITH NO DATA")
            exit_code, _ = run_import(cluster, source, "--cutover")
            importer.wait_for_exit()
            message = importer.read_output().partition("lazyrep: ")[2]
        if exit_code != 0:
            pytest.fail(f"--cutover exited with {exit_code}: {message}")
        rows = cluster.execute("SELECT (TABLE totals), relispopulated FROM pg_class WHERE relname = 'staged'")
        assert rows == [(2, False)] and not message, f"(totals, staged is populated) is {rows}. {message}"
