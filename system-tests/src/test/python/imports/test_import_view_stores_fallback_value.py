"""After a cutover, a materialized view stores the fallback value of an exception handler.

Trigger: a view reads another through a function with WHEN OTHERS, and the source refreshes both during the import. No
  row changes. In the second column, the source empties the input afterwards.
Former cause: StagingDatabase.clearViews makes the input unpopulated, and the handler hides 55000 from refresh-view.sql.
"""

from support.imports import compare_after_cutover


def test_import_view_stores_fallback_value():
    compare_after_cutover(
        """
        CREATE FUNCTION count_rows(view_name text) RETURNS bigint LANGUAGE plpgsql AS $$
        DECLARE row_count bigint;
        BEGIN EXECUTE 'SELECT count(*) FROM public.' || view_name INTO row_count; RETURN row_count;
        EXCEPTION WHEN OTHERS THEN RETURN 0; END $$;
        CREATE MATERIALIZED VIEW summary AS SELECT count_rows('free_seats') WITH NO DATA;
        CREATE MATERIALIZED VIEW staged AS TABLE seats;
        CREATE MATERIALIZED VIEW report AS SELECT count_rows('staged') WITH NO DATA""",
        """REFRESH MATERIALIZED VIEW free_seats; REFRESH MATERIALIZED VIEW summary;
        REFRESH MATERIALIZED VIEW report; REFRESH MATERIALIZED VIEW staged WITH NO DATA""",
        "SELECT (TABLE summary), (TABLE report)")
