#!/usr/bin/python3
"""After a cutover, a materialized view stores the fallback value of an exception handler.

Class: wrong answer. Promise: O26.
Trigger: a view reads another through a function with WHEN OTHERS, and the source refreshes both during the import.
  No row changes. In the second column, the source empties the input afterwards.
Cause: StagingDatabase.clearViews makes the input unpopulated, and the handler hides 55000 from refresh-view.sql.
Control: the handler catches only division_by_zero.
"""

from harness import run_reproducer
from view_support import compare_after_cutover


def reproduce(launcher, port, is_control):
    return compare_after_cutover(
        launcher, port, f"""
        CREATE FUNCTION count_rows(view_name text) RETURNS bigint LANGUAGE plpgsql AS $$
        DECLARE row_count bigint;
        BEGIN EXECUTE 'SELECT count(*) FROM public.' || view_name INTO row_count; RETURN row_count;
        EXCEPTION WHEN {'division_by_zero' if is_control else 'OTHERS'} THEN RETURN 0; END $$;
        CREATE MATERIALIZED VIEW summary AS SELECT count_rows('free_seats') WITH NO DATA;
        CREATE MATERIALIZED VIEW staged AS TABLE seats;
        CREATE MATERIALIZED VIEW report AS SELECT count_rows('staged') WITH NO DATA""",
        """REFRESH MATERIALIZED VIEW free_seats; REFRESH MATERIALIZED VIEW summary;
        REFRESH MATERIALIZED VIEW report; REFRESH MATERIALIZED VIEW staged WITH NO DATA""",
        "SELECT (TABLE summary), (TABLE report)")


run_reproducer(reproduce)
