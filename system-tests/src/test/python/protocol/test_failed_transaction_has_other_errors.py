"""In a failed transaction, the Execute of a missing portal and the Describe of a statement without a result get 25P02.

One server gives 34000 for the first, and describes the second.

Cause: the dispatcher refuses both before it looks at their target.
"""

import contextlib

import pytest

from support.known_issues import known_issue
from support.messages import SYNC, MessageClient, encode_describe, encode_execute, encode_parse, encode_query

CASES = [(encode_execute("missing"), "E 34000"), (encode_describe("S", "setting"), "t")]

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1)


def get_first_reply(cluster, statement, message):
    with contextlib.closing(MessageClient(cluster.connect())) as client:
        client.exchange(encode_parse("SET work_mem = '1MB'", "setting") + SYNC)
        client.exchange(encode_query(f"BEGIN; {statement}"))
        return client.exchange(message + SYNC)[0]


@known_issue("the reply is E 25P02")
@pytest.mark.parametrize("message, expected_reply", CASES, ids=["execute", "describe"])
def test_reply_in_failed_transaction(shared_cluster, message, expected_reply):
    reply = get_first_reply(shared_cluster, "SELECT 1 / 0", message)
    assert reply.startswith(expected_reply), f"the reply is {reply}"


@pytest.mark.parametrize("message, expected_reply", CASES, ids=["execute", "describe"])
def test_control_in_open_transaction(shared_cluster, message, expected_reply):
    assert get_first_reply(shared_cluster, "SELECT 1", message).startswith(expected_reply)
