"""Equally named materialized views in two schemas make the cutover fail.

Trigger: api.free_seats reads summary, which reads public.free_seats through a function. The source refreshes all.
Former cause: clearViews makes all three unpopulated. Error 55000 names no schema, so refresh-view.sql also refreshes
  api.free_seats as an input of summary, finds a false cycle, and raises the error.
"""

from support.imports import compare_after_cutover


def test_import_equal_view_names_fail_cutover():
    view = "api.free_seats"
    compare_after_cutover(
        f"""
        CREATE FUNCTION count_free_seats() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM public.free_seats';
        CREATE MATERIALIZED VIEW summary AS SELECT count_free_seats() WITH NO DATA;
        CREATE SCHEMA api; CREATE MATERIALIZED VIEW {view} AS TABLE summary WITH NO DATA""",
        f"REFRESH MATERIALIZED VIEW free_seats; REFRESH MATERIALIZED VIEW summary; REFRESH MATERIALIZED VIEW {view}",
        f"TABLE {view}")
