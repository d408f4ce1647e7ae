"""A plain import stores a fallback value in a materialized view that reads another through a function.

Trigger: both views are populated, the outer one sorts first, and the function has WHEN OTHERS.
Cause: pg_restore refreshes in the order of pg_depend, which omits what a function reads.
"""

import pytest

from support.imports import Source, run_import
from support.known_issues import known_issue


@known_issue(r"sales has \[\(1,\)\] in the source and \[\(0,\)\]")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_import_initial_refresh_ignores_function_inputs(cluster):
    with Source(cluster) as source:
        source.execute("""CREATE TABLE seats (id int PRIMARY KEY, fan text); INSERT INTO seats VALUES (1, 'ann');
            CREATE MATERIALIZED VIEW sold_seats AS SELECT id FROM seats WHERE fan IS NOT NULL;
            CREATE FUNCTION count_sold_seats() RETURNS bigint LANGUAGE plpgsql AS $$
            BEGIN RETURN (SELECT count(*) FROM public.sold_seats);
            EXCEPTION WHEN OTHERS THEN RETURN 0; END $$;
            CREATE MATERIALIZED VIEW sales AS SELECT count_sold_seats() """)
        exit_code, output = run_import(cluster, source, "--jobs=1")
        if exit_code != 0:
            pytest.fail(f"the import exited with {exit_code}: {output}")
        expected, actual = source.execute("TABLE sales"), cluster.retry_transaction("TABLE sales")
        assert actual == expected, f"sales has {expected} in the source and {actual} in the cluster"
