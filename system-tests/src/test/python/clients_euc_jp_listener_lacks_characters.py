#!/usr/bin/python3
"""A listener with client_encoding EUC_JP loses its session for characters that PostgreSQL converts.

Class: other. Promise: S1.
Trigger: no fault. A payload has U+2460, U+FF0D, U+2225 and U+9AD9. The control's payload has U+7968.
Expected: one notification. Actual: FATAL 22P05.
Cause: ClientEncoding uses Java's EUC-JP, which lacks the vendor extensions and mappings of PostgreSQL's table.
"""

from clients_support import WireConnection
from harness import Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    payload = "\u7968" if is_control else "\u2460\uff0d\u2225\u9ad9"
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        listener = WireConnection(port)
        listener.run_query("SET client_encoding = 'EUC_JP'; LISTEN sales")
        cluster.execute("NOTIFY sales, %s", [payload], client_encoding="UTF8")
        [(expected_bytes,)] = cluster.execute("SELECT convert_to(%s, 'EUC_JP')", [payload], client_encoding="UTF8")
        message = listener.socket.recv(4096)
    return message.endswith(b"sales\0" + bytes(expected_bytes) + b"\0"), f"the listener received {message}"


run_reproducer(reproduce)
