"""An advisory lock whose key is the id of an index, a schema, a routine or a role has two holders.

Trigger: sessions on two replicas lock such an id.
Expected: the second session gets none of the locks.
The bug: it got them, because only types and relations other than indexes had equal ids.
"""

import pytest

from support.sql import execute

KEYS = ("'sales.tickets_pkey'::regclass", "'sales'::regnamespace", "'sell'::regproc", "'seller'::regrole")


@pytest.mark.cluster(dispatchers=1)
def test_advisory_lock_on_other_object_ids(cluster):
    cluster.execute("""CREATE SCHEMA sales; CREATE TABLE sales.tickets (id int PRIMARY KEY);
        CREATE FUNCTION sell() RETURNS int RETURN 1; CREATE ROLE seller""", replica=1)
    sessions = [cluster.connect(replica=1), cluster.connect(replica=2)]
    shared_keys = [key for key in KEYS if all(
        execute(session, f"SELECT pg_try_advisory_lock({key}::bigint)") == [(True,)] for session in sessions)]
    assert not shared_keys, f"keys with two holders: {shared_keys}"
