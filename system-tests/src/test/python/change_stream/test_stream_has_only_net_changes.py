"""The change stream omits a row that one transaction inserts and deletes, as the outbox pattern does.

Effect: a consumer of events never gets it. A change of a key arrives as a deletion and an insertion, and not as an update.

Cause: the log has the net effect of each transaction.
"""

import pytest

from support.change_stream import Consumer, create_slot, get_end_lsn, publish_all_tables
from support.known_issues import known_issue

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1)


def read_change_kinds(cluster, *transactions):
    publish_all_tables(cluster, "CREATE TABLE outbox (id int PRIMARY KEY); INSERT INTO outbox VALUES (1)")
    create_slot(cluster)
    for sql in transactions:
        cluster.retry_transaction(sql)
    with Consumer(cluster) as consumer:
        return "".join(change[0] for changes in consumer.read_transactions(get_end_lsn(cluster)) for change in changes)


@known_issue("the stream has the changes '(|DI)'")
@pytest.mark.parametrize("sql, expected_kinds", [
    ("INSERT INTO outbox VALUES (2); DELETE FROM outbox WHERE id = 2", "ID"), ("UPDATE outbox SET id = 2", "U")])
def test_stream_has_each_change(cluster, sql, expected_kinds):
    kinds = read_change_kinds(cluster, sql)
    assert kinds == expected_kinds, f"the stream has the changes {kinds!r}"


def test_control_with_two_transactions(cluster):
    assert read_change_kinds(cluster, "INSERT INTO outbox VALUES (2)", "DELETE FROM outbox WHERE id = 2") == "ID"
