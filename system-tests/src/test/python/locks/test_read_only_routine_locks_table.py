"""A LOCK TABLE in a routine must exclude other replicas, also in a READ ONLY transaction.

Former cause: such a transaction went home only for a top-level LOCK. See journal/bugs/lock-leases-no-table.md.
"""

import contextlib

import pytest

from support.home import wait_for_lease_release
from support.sql import execute, try_execute

SCHEMA = """
    CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1);
    CREATE FUNCTION lock_shows() RETURNS int LANGUAGE plpgsql AS 'BEGIN LOCK TABLE shows IN EXCLUSIVE MODE; RETURN 1; END';
    CREATE PROCEDURE call_lock() LANGUAGE sql AS 'SELECT lock_shows()';
    CREATE TABLE scripts (body text); INSERT INTO scripts VALUES ('LOCK TABLE shows IN EXCLUSIVE MODE');
    CREATE FUNCTION run_script() RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT body FROM scripts); END';
    CREATE FUNCTION run_text(body text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE body; END';
    CREATE FUNCTION find_show(should_lock boolean) RETURNS int LANGUAGE plpgsql AS
        'BEGIN IF should_lock THEN PERFORM FROM shows FOR UPDATE; END IF; RETURN 1; END'"""

LOCK_STATEMENTS = {
    "function": "SELECT lock_shows()",
    "procedure": "CALL call_lock()",
    "block": "DO 'BEGIN LOCK TABLE shows IN EXCLUSIVE MODE; END'",
    "cursor": "DECLARE results CURSOR FOR SELECT lock_shows(); FETCH results",
    "stored_text": "SELECT run_script()",
    "literal": "SELECT run_text('LOCK TABLE shows IN EXCLUSIVE MODE')",
}

pytestmark = pytest.mark.cluster(dispatchers=1)


def create_schema(cluster):
    cluster.retry_transaction(SCHEMA)
    wait_for_lease_release(cluster)


@pytest.mark.parametrize("level", ["REPEATABLE READ", "READ COMMITTED"])
@pytest.mark.parametrize("name", LOCK_STATEMENTS)
def test_lock_excludes_both_replicas(shared_cluster, name, level):
    create_schema(shared_cluster)
    begin = f"BEGIN READ ONLY ISOLATION LEVEL {level}; SET LOCAL lock_timeout = 500"
    with contextlib.closing(shared_cluster.connect(replica=1)) as holder:
        execute(holder, f"BEGIN READ ONLY ISOLATION LEVEL {level}; {LOCK_STATEMENTS[name]}")
        for replica in 1, 2:
            for sql in f"{begin}; {LOCK_STATEMENTS[name]}", "BEGIN; SET LOCAL lock_timeout = 500; INSERT INTO shows VALUES (2)":
                with contextlib.closing(shared_cluster.connect(replica=replica)) as waiter:
                    sqlstate = try_execute(waiter, sql)[1]
                    assert sqlstate == "55P03", f"SQLSTATE of {sql} on replica {replica}: {sqlstate}"
        execute(holder, "COMMIT")


def test_code_with_only_row_locks_stays_on_its_replica(shared_cluster):
    create_schema(shared_cluster)
    for replica in 1, 2:
        with contextlib.closing(shared_cluster.connect(replica=replica)) as connection:
            execute(connection, "BEGIN READ ONLY; SELECT find_show(false)")
            assert execute(connection, "SHOW lazyrep.last_replica") == [(f"replica-{replica}",)]
            assert try_execute(connection, "SELECT find_show(true)")[1] == "25006"
