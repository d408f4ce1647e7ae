"""A listener with client_encoding EUC_JP loses its session for characters that PostgreSQL converts.

Trigger: no fault. A payload has U+2460, U+FF0D, U+2225 and U+9AD9.
Expected: one notification.
Former cause: ClientEncoding uses Java's EUC-JP, which lacks the vendor extensions and mappings of PostgreSQL's table.
"""

import pytest

from support.wire import WireConnection


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_euc_jp_listener_lacks_characters(shared_cluster):
    payload = "\u2460\uff0d\u2225\u9ad9"
    listener = WireConnection(shared_cluster.port)
    listener.run_query("SET client_encoding = 'EUC_JP'; LISTEN sales")
    shared_cluster.execute("NOTIFY sales, %s", [payload], client_encoding="UTF8")
    [(expected_bytes,)] = shared_cluster.execute("SELECT convert_to(%s, 'EUC_JP')", [payload], client_encoding="UTF8")
    message = listener.socket.recv(4096)
    assert message.endswith(b"sales\0" + bytes(expected_bytes) + b"\0"), f"the listener received {message}"
