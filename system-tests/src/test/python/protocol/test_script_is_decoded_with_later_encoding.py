"""A Query message keeps the encoding of its arrival, although one of its statements changes `client_encoding`.

Trigger: a UTF8 connection sends a script as one string. It starts with `SET client_encoding = 'LATIN1'`, and inserts 'Beyoncé'.
The cluster stored 'BeyoncÃ©'.
Cause: each statement reaches the backend in a message of its own, which the backend decodes with the encoding of that moment.
"""

import contextlib

import pytest

from support.imports import Source
from support.messages import MessageClient
from support.wire import encode_message

SCHEMA = "CREATE TABLE artists (name text)"
INSERT = "INSERT INTO artists VALUES ('Beyoncé')"
TO_LATIN1 = "SET client_encoding = 'LATIN1'"
# The encoding of the connection, and the script. The first is the control.
SCRIPTS = [
    ("UTF8", f"SET work_mem = '5MB'; {INSERT}"), ("UTF8", f"{TO_LATIN1}; {INSERT}"), ("LATIN1", f"SET NAMES 'UTF8'; {INSERT}"),
    ("UTF8", f"{INSERT}; SELECT set_config('client_encoding', 'WIN1252', false); {INSERT}; RESET ALL; {INSERT}"),
    ("UTF8", f"BEGIN; SAVEPOINT s; {TO_LATIN1}; ROLLBACK TO s; {INSERT}; {TO_LATIN1}; {INSERT}; COMMIT; {INSERT}"),
    ("UTF8", f"BEGIN; SET LOCAL client_encoding = 'LATIN1'; {INSERT}; COMMIT; {INSERT}"),
    ("UTF8", f"SELECT set_config('CLIENT_ENCODING', 'LATIN1', false); {INSERT}"),
    ("UTF8", f"DO $$ BEGIN SET NAMES 'LATIN1'; END $$; {INSERT}"),
    ("UTF8", f"BEGIN; {TO_LATIN1}; ROLLBACK; {INSERT}")]


def run_script(server, encoding, script):
    """Returns the errors and the stored names."""
    server.execute("DELETE FROM artists")
    with contextlib.closing(MessageClient(server.connect(client_encoding=encoding))) as client:
        replies = client.exchange(encode_message(b"Q", f"{script}\0".encode(encoding)))
    return [reply for reply in replies if reply[0] == "E"], server.execute("TABLE artists", client_encoding="UTF8")


@pytest.mark.cluster(dispatchers=1)
def test_message_is_decoded_once(cluster):
    cluster.retry_transaction(SCHEMA)
    with Source(cluster) as source:
        source.execute(SCHEMA)
        for encoding, script in SCRIPTS:
            expected = [], [("Beyoncé",)] * script.count(INSERT)
            assert [run_script(server, encoding, script) for server in (source, cluster)] == [expected, expected], script
    assert run_script(cluster, "UTF8", f"{TO_LATIN1}; INSERT INTO artists VALUES ('坂本')") == (["E 0A000"], [])
