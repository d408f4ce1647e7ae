"""A COMMIT that PostgreSQL rejects for its temporary tables is acknowledged, and half of the transaction is stored.

Trigger: a transaction writes a permanent table, and gives a temporary table a foreign key to one with `ON COMMIT DELETE ROWS`.
Expected: as on one server, COMMIT gets 0A000, nothing is stored, and the session continues.
Former cause: the server checks that during the commit, which followed the certification.
"""

import contextlib

import pytest

from support.sql import execute, execute_all, try_execute

CARTS = "CREATE TEMP TABLE carts (id int PRIMARY KEY) ON COMMIT DELETE ROWS"
ITEMS = "CREATE TEMP TABLE items (cart_id int REFERENCES carts)"
ORDER = "INSERT INTO orders VALUES (1)"
# The statements before the transaction, those in it, and the SQLSTATE of its COMMIT.
CASES = {
    "new_tables": ([], [ORDER, CARTS, ITEMS], "0A000"),
    "older_parent": ([CARTS, "RESET ALL"], [ITEMS, ORDER], "0A000"),
    "added_key": ([CARTS, "CREATE TEMP TABLE items (cart_id int)"],
                  [ORDER, "ALTER TABLE items ADD FOREIGN KEY (cart_id) REFERENCES carts"], "0A000"),
    "routine": ([], [ORDER, f"DO 'BEGIN {CARTS}; {ITEMS} ON COMMIT DROP; END'"], "0A000"),
    "comments": ([], [ORDER, CARTS.replace("COMMIT DELETE ", "COMMIT/* a /* b */ */DELETE -- c\n"), ITEMS], "0A000"),
    "no_permanent_write": ([], [CARTS, ITEMS], "0A000"),
    "equal_clauses": ([], [ORDER, CARTS, f"{ITEMS} ON COMMIT DELETE ROWS"], None),
    "replaced_parent": ([CARTS, "DROP TABLE carts"], [ORDER, "CREATE TEMP TABLE carts (id int PRIMARY KEY)", ITEMS], None),
}


@pytest.mark.cluster(dispatchers=1)
@pytest.mark.parametrize("name", CASES)
def test_commit_is_complete_or_rejected(shared_cluster, name):
    earlier_statements, statements, expected_sqlstate = CASES[name]
    shared_cluster.retry_transaction("CREATE TABLE orders (id int PRIMARY KEY)")
    with contextlib.closing(shared_cluster.connect()) as connection:
        execute_all(connection, *earlier_statements, "BEGIN", *statements)
        assert try_execute(connection, "COMMIT")[1] == expected_sqlstate
        assert execute(connection, "SELECT id FROM orders") == ([] if expected_sqlstate else [(1,)])
