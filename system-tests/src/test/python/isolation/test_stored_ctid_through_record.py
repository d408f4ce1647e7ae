"""A ctid that is stored as text makes a routine delete another row.

Trigger: a ctid is stored in a text column on one replica. A routine that also selects a ctid reads it into a record,
  assigns it to a tid variable, and runs on another replica.
Expected: the routine deletes the row whose ctid was stored, or a statement gets 0A000.
Former cause: nothing checked the conversion in an assignment. See row-addresses.sql.
"""

import contextlib

import pytest

from support.sql import try_execute

SCHEMA = """
    CREATE TABLE seats (id int PRIMARY KEY);
    CREATE TABLE bookmarks (address text);
    CREATE FUNCTION delete_bookmarked_seat() RETURNS SETOF int LANGUAGE plpgsql AS $$
    DECLARE
        row_address tid;
        bookmark record;
    BEGIN
        SELECT ctid, address INTO bookmark FROM bookmarks;
        row_address := bookmark.address;
        RETURN QUERY DELETE FROM seats WHERE ctid = row_address RETURNING id;
    END $$
"""


@pytest.mark.cluster(dispatchers=1)
def test_stored_ctid_through_record(shared_cluster):
    # The origin rolls a transaction back before it applies it, so its tuple ids differ.
    statements = [
        (1, SCHEMA),
        (1, "INSERT INTO seats VALUES (1), (2)"),
        (1, "INSERT INTO bookmarks SELECT ctid::text FROM seats WHERE id = 1"),
        (1, "INSERT INTO seats VALUES (3), (4)"),
        (2, "SELECT delete_bookmarked_seat()")]
    for replica, sql in statements:
        with contextlib.closing(shared_cluster.connect(replica=replica)) as connection:
            rows, error = try_execute(connection, sql)
        if error == "0A000":
            return
        if error is not None:
            raise RuntimeError(f"SQLSTATE {error} for {sql}")
    assert rows == [(1,)], f"the bookmark of seat 1 deleted {rows}"
