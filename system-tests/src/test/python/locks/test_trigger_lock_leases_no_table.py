"""At snapshot isolation, a waiting row lock in a trigger does not exclude a transaction on another replica.

Cause: such a lock leases no table. It is certified with the write that fires it, so one commit gets 40001 instead.
"""

import contextlib

import psycopg2
import pytest

from support.known_issues import known_issue

SCHEMA = """
    CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1); CREATE TABLE sales (id int PRIMARY KEY);
    CREATE FUNCTION lock_show() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM shows FOR UPDATE; RETURN NEW; END';
    CREATE TRIGGER lock_show BEFORE INSERT ON sales FOR EACH ROW EXECUTE FUNCTION lock_show()"""


def execute_for_sqlstate(cursor, sql):
    try:
        cursor.execute(sql)
    except psycopg2.Error as error:
        return error.pgcode
    return None


@known_issue("SQLSTATE of the second lock: None")
@pytest.mark.cluster(dispatchers=1)
def test_trigger_lock_leases_no_table(cluster):
    cluster.retry_transaction(SCHEMA)
    with contextlib.closing(cluster.connect(replica=1)) as first, contextlib.closing(cluster.connect(replica=2)) as second:
        first.cursor().execute("BEGIN; INSERT INTO sales VALUES (1)")
        sqlstate = execute_for_sqlstate(second.cursor(), "BEGIN; SET LOCAL lock_timeout = 500; INSERT INTO sales VALUES (2)")
        assert sqlstate == "55P03", f"SQLSTATE of the second lock: {sqlstate}"
