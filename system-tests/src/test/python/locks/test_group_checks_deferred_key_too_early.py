"""A statement group checks a deferred foreign key too early, and a valid statement gets 23503.

Trigger: several sessions run one autocommit DELETE that keeps conflicting, so the dispatcher groups them. Its cascade is
  valid only because a foreign key is deferred: the second level of the cascade deletes the referencing rows, after the
  first level has queued the check.
Expected: the statement succeeds, as it does alone and on one server.
Former cause: a group runs with SET CONSTRAINTS ALL IMMEDIATE, and StatementGroup reported the error of its first member.
"""

import collections
import concurrent.futures
import contextlib

from support.cluster import Cluster
from support.imports import Source
from support.nodes import get_metric
from support.sql import execute, try_execute

SESSION_COUNT = 12
STATEMENTS_PER_SESSION = 60
SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE items (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE);
CREATE TABLE tickets (id int PRIMARY KEY, item_id int REFERENCES items ON DELETE CASCADE,
                      order_id int REFERENCES orders DEFERRABLE INITIALLY DEFERRED);
INSERT INTO orders SELECT generate_series(1, 1000);
INSERT INTO items SELECT id, id FROM orders;
INSERT INTO tickets SELECT id, id, id FROM orders
"""
DELETE_OLDEST_ORDER = "DELETE FROM orders WHERE id = (SELECT min(id) FROM orders)"


def count_outcomes(database):
    """Returns the number of executions by SQLSTATE, with None for a success. 40001 is omitted."""
    def run_session(_):
        with contextlib.closing(database.connect()) as connection:
            return [try_execute(connection, DELETE_OLDEST_ORDER)[1] for _ in range(STATEMENTS_PER_SESSION)]

    with contextlib.closing(database.connect()) as connection:
        execute(connection, SCHEMA)
    with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
        return collections.Counter(sqlstate for sqlstates in executor.map(run_session, range(SESSION_COUNT))
                                   for sqlstate in sqlstates if sqlstate != "40001")


def test_grouped_deletion_passes_deferred_key():
    with Cluster(dispatchers=1) as cluster:
        with Source(cluster, {"default_transaction_isolation": "repeatable read"}) as server:
            assert list(count_outcomes(server)) == [None]
        outcomes = count_outcomes(cluster)
        assert list(outcomes) == [None], f"executions by SQLSTATE: {dict(outcomes)}"


def test_control_without_groups():
    with Cluster(dispatchers=1, settings={"dispatcher.contention_control": "false"}) as cluster:
        assert list(count_outcomes(cluster)) == [None]
        assert get_metric(cluster, "dispatcher-1", "dispatcher_groups_total") == 0
