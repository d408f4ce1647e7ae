"""The name of a session's SQL PREPARE affects no other session, whatever its length and its bytes.

Trigger: PREPARE and EXECUTE with a name of more than 63 bytes, whose byte 63 starts a multibyte character. Both got 22021, and
the DDL of every later session got no answer.
Cause: the agent truncated the name inside that character. It closes such a statement at the start of the backend's next use. That
Close failed, as for any name that is invalid in the encoding of that moment. The server then skipped a Query, which has no
Sync.
"""

import contextlib

import pytest

from support.messages import MessageClient, encode_query
from support.wire import encode_message

# The session's first command, the name, and the expected errors.
CASES = {"control": (b"SELECT", b"short", []), "short": (b"SELECT", "é".encode() * 20, []),
         "long": (b"SELECT", b"p_" + "é".encode() * 40, []), "invalid": (b"SELECT", b"p_\xff", ["E 22021"] * 2),
         "local_encoding": (b"BEGIN; SET LOCAL client_encoding = 'LATIN1'", b"p_\xe9", [])}


@pytest.mark.parametrize("case", CASES)
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_name_does_not_block_ddl(shared_cluster, case):
    first_command, name, expected_errors = CASES[case]
    shared_cluster.retry_transaction("CREATE TABLE seats AS SELECT 1 AS id")
    with contextlib.closing(MessageClient(shared_cluster.connect(), timeout_seconds=20)) as other:
        with contextlib.closing(MessageClient(shared_cluster.connect(), timeout_seconds=20)) as preparer:
            replies = [reply for sql in (first_command, b"PREPARE %s AS SELECT 1" % name, b"EXECUTE %s" % name, b"ROLLBACK")
                       for reply in preparer.exchange(encode_message(b"Q", sql + b"\0"))]
        assert other.exchange(encode_query("CREATE TABLE old_seats AS SELECT * FROM seats")) == ["C SELECT 1", "Z I"]
    assert [reply[:7] for reply in replies if reply[0] == "E"] == expected_errors
