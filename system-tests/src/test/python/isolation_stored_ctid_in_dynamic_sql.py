#!/usr/bin/python3
"""A stored ctid that a routine formats into dynamic SQL deletes another row.

Trigger: a ctid is stored in a text column on one replica. A routine that also selects a ctid formats it as a
  literal of a DELETE, and runs on another replica. In the control, it runs on the same one.
Expected: the routine deletes the row whose ctid was stored, or a statement gets 0A000.
Actual: it deletes another row.
Cause: a literal passes through no cast of row-addresses.sql, and looks like one from a selected ctid.
"""

import contextlib

from harness import Cluster, run_reproducer
from isolation_support import try_execute

SCHEMA = """
    CREATE TABLE seats (id int PRIMARY KEY);
    CREATE TABLE bookmarks (address text);
    CREATE FUNCTION delete_bookmarked_seat() RETURNS SETOF int LANGUAGE plpgsql AS $$
    DECLARE
        bookmark record;
    BEGIN
        SELECT ctid, address INTO bookmark FROM bookmarks;
        RETURN QUERY EXECUTE format('DELETE FROM seats WHERE ctid = %L RETURNING id', bookmark.address);
    END $$
"""


def reproduce(launcher, port, is_control):
    # The origin rolls a transaction back before it applies it, so its tuple ids differ.
    statements = [
        (1, SCHEMA),
        (1, "INSERT INTO seats VALUES (1), (2)"),
        (1, "INSERT INTO bookmarks SELECT ctid::text FROM seats WHERE id = 1"),
        (1, "INSERT INTO seats VALUES (3), (4)"),
        (1 if is_control else 2, "SELECT delete_bookmarked_seat()")]
    with Cluster(launcher, port, dispatchers=1) as cluster:
        for replica, sql in statements:
            with contextlib.closing(cluster.connect(replica=replica)) as connection:
                rows, error = try_execute(connection, sql)
            if error == "0A000":
                return True, "a statement is refused with 0A000"
            if error is not None:
                raise RuntimeError(f"SQLSTATE {error} for {sql}")
    return rows == [(1,)], f"the bookmark of seat 1 deleted {rows}"


run_reproducer(reproduce)
