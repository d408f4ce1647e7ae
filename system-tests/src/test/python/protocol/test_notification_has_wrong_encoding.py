"""Listeners with client_encoding WIN866, LATIN7 or LATIN8 receive payloads in UTF-8, and with UNICODE none.

Trigger: no fault.
Expected: the payload in the listener's encoding.
Former cause: Java lacks some of PostgreSQL's encoding names, and takes UNICODE for UTF-16.
"""

import pytest

from support.sql import execute
from support.waiting import wait_until

PAYLOADS = ["\u0431\u0438\u043b\u0435\u0442", "bi\u013cete", "entr\u00e9e", "caf\u00e9"]


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_notification_has_wrong_encoding(shared_cluster):
    encodings = ["WIN866", "LATIN7", "LATIN8", "UNICODE"]
    received_payloads = []
    for encoding, payload in zip(encodings, PAYLOADS):
        listener = shared_cluster.connect(client_encoding=encoding)
        execute(listener, "SET client_encoding = %s", [encoding])
        execute(listener, "LISTEN sales")
        shared_cluster.execute("NOTIFY sales, %s", [payload], client_encoding="UTF8")
        wait_until(lambda: execute(listener, "SELECT 1") and listener.notifies, 20)
        received_payloads += [notification.payload for notification in listener.notifies]
        listener.close()
    assert received_payloads == PAYLOADS, f"{encodings} received {received_payloads!a}, expected {PAYLOADS!a}"
