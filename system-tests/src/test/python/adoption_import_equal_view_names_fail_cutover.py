#!/usr/bin/python3
"""Equally named materialized views in two schemas make the cutover fail.

Class: other. Promise: O26.
Trigger: api.free_seats reads summary, which reads public.free_seats through a function. The source refreshes all.
Cause: clearViews makes all three unpopulated. Error 55000 names no schema, so refresh-view.sql also refreshes
  api.free_seats as an input of summary, finds a false cycle, and raises the error.
Control: the view in api has another name.
"""

from harness import run_reproducer
from view_support import compare_after_cutover


def reproduce(launcher, port, is_control):
    view = "api.totals" if is_control else "api.free_seats"
    return compare_after_cutover(
        launcher, port, f"""
        CREATE FUNCTION count_free_seats() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM public.free_seats';
        CREATE MATERIALIZED VIEW summary AS SELECT count_free_seats() WITH NO DATA;
        CREATE SCHEMA api; CREATE MATERIALIZED VIEW {view} AS TABLE summary WITH NO DATA""",
        f"REFRESH MATERIALIZED VIEW free_seats; REFRESH MATERIALIZED VIEW summary; REFRESH MATERIALIZED VIEW {view}",
        f"TABLE {view}")


run_reproducer(reproduce)
