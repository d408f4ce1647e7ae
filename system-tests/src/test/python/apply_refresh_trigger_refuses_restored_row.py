#!/usr/bin/python3
"""A transaction that restores a row's earlier values must not get 0A000 if a trigger refreshes a materialized view.

Class: other. Promise: S1. docs/sql.md refuses only a routine that changes a row of its own statement.
Trigger: an AFTER statement trigger runs REFRESH MATERIALIZED VIEW. One transaction deletes a post's
tags and inserts the new list, in which one tag is unchanged.
Cause of the bug: the check compared images, so it took the row of a later statement for a late event of the
interrupted one. See check_capture_order.
Control: no tag is unchanged.
"""

import psycopg2.errors

from harness import Cluster, execute, run_reproducer

SCHEMA = """
    CREATE TABLE tags (post_id int, tag text, PRIMARY KEY (post_id, tag));
    INSERT INTO tags VALUES (1, 'jazz'), (1, 'live');
    CREATE MATERIALIZED VIEW tag_counts AS SELECT tag, count(*) FROM tags GROUP BY tag;
    CREATE FUNCTION refresh_counts() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN REFRESH MATERIALIZED VIEW tag_counts; RETURN NULL; END';
    CREATE TRIGGER refresh_counts AFTER INSERT OR UPDATE OR DELETE ON tags EXECUTE FUNCTION refresh_counts()
"""


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        connection = cluster.connect()
        execute(connection, SCHEMA)
        try:
            execute(connection, "BEGIN")
            execute(connection, "DELETE FROM tags WHERE post_id = 1")
            execute(connection, "INSERT INTO tags VALUES (1, %s), (1, 'rock')", ["folk" if is_control else "jazz"])
            execute(connection, "COMMIT")
        except psycopg2.errors.FeatureNotSupported as error:
            return False, f"the replacement of the tags was refused: {error.diag.message_primary}"
    return True, "the tags were replaced"


run_reproducer(reproduce)
