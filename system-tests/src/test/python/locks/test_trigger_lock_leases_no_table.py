"""At snapshot isolation, a waiting row lock in a trigger must exclude a transaction on another replica.

Former cause: such a lock leased no table. It was certified with the write that fired it, so one commit got 40001 instead.
"""

import contextlib

import pytest

from support.home import wait_for_lease_release
from support.sql import execute, try_execute

SCHEMA = """
    CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1); CREATE TABLE sales (id int PRIMARY KEY);
    CREATE FUNCTION lock_show() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM shows FOR UPDATE; RETURN NEW; END';
    CREATE TRIGGER lock_show BEFORE INSERT ON sales FOR EACH ROW EXECUTE FUNCTION lock_show();
    CREATE TABLE notes (id int PRIMARY KEY);
    CREATE FUNCTION keep_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE TRIGGER keep_note BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION keep_note()"""


@pytest.mark.cluster(dispatchers=1)
def test_only_a_trigger_with_a_lock_needs_the_lease(cluster):
    cluster.retry_transaction(SCHEMA)
    wait_for_lease_release(cluster)
    with contextlib.closing(cluster.connect(replica=1)) as first, contextlib.closing(cluster.connect(replica=2)) as second:
        execute(first, "BEGIN; INSERT INTO sales VALUES (1)")
        sqlstate = try_execute(second, "BEGIN; SET LOCAL lock_timeout = 500; INSERT INTO sales VALUES (2)")[1]
        assert sqlstate == "55P03", f"SQLSTATE of the second lock: {sqlstate}"
        execute(first, "COMMIT")
    wait_for_lease_release(cluster)
    for replica in 1, 2:
        with contextlib.closing(cluster.connect(replica=replica)) as writer:
            execute(writer, f"INSERT INTO notes VALUES ({replica})")
            assert execute(writer, "SHOW lazyrep.last_replica") == [(f"replica-{replica}",)], "a trigger without a lock"
