"""A malformed Bind message gets 08P01, and stops no replica.

Trigger: a client binds a plain write that the replicas have analyzed, and the message ends before its declared fields do.
Cause: the dispatcher forwarded the body unchecked. The agent parsed it on its event loop, to add a result format for the row
images, and the exception halted the node. The dispatcher then repeated the batch on the next replica.
"""

import contextlib

import pytest

from support.messages import SYNC, MessageClient, encode_bind, encode_execute, encode_parse
from support.nodes import get_process_id
from support.wire import encode_message

REPLICA_IDS = ["replica-1", "replica-2"]
# No format code, one parameter with the value "1", and no result format.
ARGUMENTS = bytes.fromhex("0000 0001 00000001 31 0000")
MALFORMED_ARGUMENTS = [bytes.fromhex("0000 0001 00000009 31"), bytes.fromhex("0000 0001 fffffffe 0000"), ARGUMENTS + b"\0",
                       ARGUMENTS[:-1] + b"\2", *(ARGUMENTS[:length] for length in range(len(ARGUMENTS)))]


@pytest.mark.parametrize("sql", ["SELECT id FROM seats WHERE id = $1", "INSERT INTO seats VALUES ($1)",
                                 "INSERT INTO seats VALUES ($1) RETURNING id"], ids=["control", "insert", "returning"])
@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_malformed_bind_gets_protocol_error(shared_cluster, sql):
    shared_cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY)")
    with contextlib.closing(MessageClient(shared_cluster.connect())) as client:
        for value in range(100, 130):
            client.exchange(encode_parse(sql) + encode_bind(values=[str(value)]) + encode_execute() + SYNC)
        for arguments in MALFORMED_ARGUMENTS:
            replies = client.exchange(encode_parse(sql) + encode_message(b"B", b"\0\0" + arguments) + encode_execute() + SYNC)
            assert replies == ["1", "E 08P01", "Z I"], arguments.hex()
    assert [node_id for node_id in REPLICA_IDS if not get_process_id(shared_cluster, node_id)] == []
