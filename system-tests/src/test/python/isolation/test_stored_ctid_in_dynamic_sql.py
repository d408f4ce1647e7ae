"""A stored ctid that a routine formats into dynamic SQL deletes another row.

Trigger: a ctid is stored in a text column on one replica. A routine that also selects a ctid formats it as a literal of
  a DELETE, and runs on another replica.
Expected: the routine deletes the row whose ctid was stored, or a statement gets 0A000.
Former cause: a literal passes through no cast of row-addresses.sql. See AddressSplices.java.
"""

import contextlib

import pytest

from support.sql import try_execute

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


@pytest.mark.cluster(dispatchers=1)
def test_stored_ctid_in_dynamic_sql(cluster):
    # The origin rolls a transaction back before it applies it, so its tuple ids differ.
    statements = [
        (1, SCHEMA),
        (1, "INSERT INTO seats VALUES (1), (2)"),
        (1, "INSERT INTO bookmarks SELECT ctid::text FROM seats WHERE id = 1"),
        (1, "INSERT INTO seats VALUES (3), (4)"),
        (2, "SELECT delete_bookmarked_seat()")]
    for replica, sql in statements:
        with contextlib.closing(cluster.connect(replica=replica)) as connection:
            rows, error = try_execute(connection, sql)
        if error == "0A000":
            return
        if error is not None:
            raise RuntimeError(f"SQLSTATE {error} for {sql}")
    assert rows == [(1,)], f"the bookmark of seat 1 deleted {rows}"
