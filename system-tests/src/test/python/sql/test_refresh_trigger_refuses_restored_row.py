"""A transaction that restores a row's earlier values must not get 0A000 if a trigger refreshes a materialized view.

Trigger: an AFTER statement trigger runs REFRESH MATERIALIZED VIEW. One transaction deletes a post's tags and inserts
  the new list, in which one tag is unchanged.
Former cause: the check compared images, so it took the row of a later statement for a late event of the interrupted
  one. See check_capture_order.
"""

import psycopg2.errors
import pytest

from support.sql import execute

SCHEMA = """
    CREATE TABLE tags (post_id int, tag text, PRIMARY KEY (post_id, tag));
    INSERT INTO tags VALUES (1, 'jazz'), (1, 'live');
    CREATE MATERIALIZED VIEW tag_counts AS SELECT tag, count(*) FROM tags GROUP BY tag;
    CREATE FUNCTION refresh_counts() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN REFRESH MATERIALIZED VIEW tag_counts; RETURN NULL; END';
    CREATE TRIGGER refresh_counts AFTER INSERT OR UPDATE OR DELETE ON tags EXECUTE FUNCTION refresh_counts()
"""


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_refresh_trigger_refuses_restored_row(shared_cluster):
    connection = shared_cluster.connect()
    execute(connection, SCHEMA)
    try:
        execute(connection, "BEGIN")
        execute(connection, "DELETE FROM tags WHERE post_id = 1")
        execute(connection, "INSERT INTO tags VALUES (1, %s), (1, 'rock')", ["jazz"])
        execute(connection, "COMMIT")
    except psycopg2.errors.FeatureNotSupported as error:
        pytest.fail(f"the replacement of the tags was refused: {error.diag.message_primary}")
