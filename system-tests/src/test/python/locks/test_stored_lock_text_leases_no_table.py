"""At snapshot isolation, a row lock whose text comes from a table does not exclude a transaction on another replica.

Cause: only names and literals of code select the lease, which must precede the statement.
See journal/bugs/lock-leases-no-table.md.
"""

import contextlib

import pytest

from support.home import wait_for_lease_release
from support.known_issues import known_issue
from support.sql import execute, try_execute

SCHEMA = """
    CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1);
    CREATE TABLE scripts (body text); INSERT INTO scripts VALUES ('TABLE shows FOR UPDATE');
    CREATE FUNCTION run_script() RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT body FROM scripts); END'"""


@known_issue("SQLSTATE of the second lock: None")
@pytest.mark.cluster(dispatchers=1)
def test_stored_lock_text_leases_no_table(cluster):
    cluster.retry_transaction(SCHEMA)
    wait_for_lease_release(cluster)
    with contextlib.closing(cluster.connect(replica=1)) as first, contextlib.closing(cluster.connect(replica=2)) as second:
        execute(first, "BEGIN; SELECT run_script()")
        sqlstate = try_execute(second, "BEGIN; SET LOCAL lock_timeout = 500; SELECT run_script()")[1]
        assert sqlstate == "55P03", f"SQLSTATE of the second lock: {sqlstate}"
