"""An import refreshes a materialized view after the views that it reads through a function.

Trigger: the outer views sort first. One function fails for an empty input, and another catches that error.
  Row security applies to the owner of the last view.
Former cause: pg_restore refreshes in the order of pg_depend, and without row security.
"""

import pytest

from support.imports import Source, run_import

SCHEMA = """
    CREATE TABLE seats (id int PRIMARY KEY, fan text); INSERT INTO seats VALUES (1, 'ann'), (2, NULL);
    CREATE MATERIALIZED VIEW sold_seats AS SELECT id FROM seats WHERE fan IS NOT NULL;
    CREATE MATERIALIZED VIEW unused AS TABLE seats WITH NO DATA;
    CREATE FUNCTION get_share() RETURNS bigint LANGUAGE plpgsql AS $$
    BEGIN RETURN 100 / (SELECT count(*) FROM public.sold_seats); END $$;
    CREATE FUNCTION get_share_or_zero() RETURNS bigint LANGUAGE plpgsql AS $$
    BEGIN RETURN public.get_share(); EXCEPTION WHEN OTHERS THEN RETURN 0; END $$;
    CREATE MATERIALIZED VIEW sales AS SELECT get_share_or_zero();
    CREATE MATERIALIZED VIEW report AS TABLE sales;
    CREATE MATERIALIZED VIEW shares AS SELECT get_share();
    CREATE ROLE reporter; GRANT CREATE ON SCHEMA public TO reporter; GRANT SELECT ON seats TO reporter;
    ALTER TABLE seats ENABLE ROW LEVEL SECURITY; CREATE POLICY free_seats ON seats TO reporter USING (fan IS NULL);
    SET ROLE reporter; CREATE MATERIALIZED VIEW free_seats AS SELECT id FROM seats;
    GRANT SELECT ON free_seats TO PUBLIC; RESET ROLE"""
QUERY = """SELECT (TABLE sales), (TABLE report), (TABLE shares), (TABLE free_seats),
    (SELECT relispopulated FROM pg_class WHERE relname = 'unused')"""


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_import_initial_refresh_ignores_function_inputs(cluster):
    with Source(cluster) as source:
        source.execute(SCHEMA)
        exit_code, output = run_import(cluster, source, "--jobs=1")
        assert exit_code == 0, output
        assert cluster.retry_transaction(QUERY) == source.execute(QUERY) == [(100, 100, 100, 2, False)]
