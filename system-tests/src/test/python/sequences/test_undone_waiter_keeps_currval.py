"""At READ COMMITTED, a message that waits behind DDL never reads the `currval` of its own discarded run.

Trigger: one message reads `currval` or `lastval`, draws from that sequence, and waits for a transaction with DDL.
Former cause: `LeasedLocks.undoRun` rolled back to a hidden savepoint, which does not restore the session's last draws.
"""

import pytest

from support.schedules import run_schedule


@pytest.mark.cluster(replicas=2, dispatchers=1)
@pytest.mark.parametrize("key_type, expression", [
    ("serial", "currval('orders_id_seq')"),
    ("serial", "lastval()"),
    ("int GENERATED ALWAYS AS IDENTITY", "currval('orders_id_seq')"),
], ids=["currval", "lastval", "identity"])
def test_item_references_the_previous_order(shared_cluster, key_type, expression):
    shared_cluster.retry_transaction(f"""
        CREATE TABLE orders (id {key_type} PRIMARY KEY); CREATE TABLE items (order_id int);
        CREATE TABLE shows (id int PRIMARY KEY, sold_count int); INSERT INTO shows VALUES (1, 0)""")

    outcomes = run_schedule(shared_cluster.connect, [
        "buyer: BEGIN ISOLATION LEVEL READ COMMITTED",
        "buyer: INSERT INTO orders DEFAULT VALUES",
        "migration: BEGIN ISOLATION LEVEL READ COMMITTED",
        "migration: ALTER TABLE shows ADD COLUMN title text",
        f"""buyer: INSERT INTO items VALUES ({expression}); INSERT INTO orders DEFAULT VALUES;
            UPDATE shows SET sold_count = sold_count + 1""",
        "migration: COMMIT",
        "buyer: COMMIT",
    ])

    assert [outcome for outcome in outcomes if outcome.sqlstate] == []
    order_ids = shared_cluster.retry_transaction("SELECT order_id FROM items")
    expected_ids = shared_cluster.retry_transaction("SELECT min(id) FROM orders")
    assert order_ids == expected_ids, f"order_id of the item is {order_ids}, expected {expected_ids}"
