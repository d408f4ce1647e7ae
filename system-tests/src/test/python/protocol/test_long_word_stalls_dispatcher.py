"""A long word or value does not block the dispatcher's event loop.

Trigger: a block runs a query with a word that repeats `uuid`, and then locks a table that has changed. Or a timeout's value has
many spaces. The time was quadratic: 36 s for 80 KB, and more than a test's timeout for the sizes here.
Cause: the regular expressions of TransactionHistory and LockLimits backtracked.
"""

import contextlib

import pytest

from support.messages import MessageClient, encode_query


@pytest.mark.parametrize("word, padding", [("abcd", ""), ("uuid", " ")], ids=["control", "repeated"])
@pytest.mark.cluster(dispatchers=1)
def test_statements_get_answers(shared_cluster, word, padding):
    shared_cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY)")
    with contextlib.closing(MessageClient(shared_cluster.connect())) as client:
        client.exchange(encode_query(f"BEGIN; SELECT length('{word * 100_000}')"))
        shared_cluster.retry_transaction("INSERT INTO seats VALUES (1)")
        assert client.exchange(encode_query("LOCK TABLE seats; COMMIT")) == ["C LOCK TABLE", "C COMMIT", "Z I"]
        replies = client.exchange(encode_query(f"SET log_min_duration_statement = '1{padding * 400_000}x'"))
        assert replies == ["E 22023", "Z I"]
