"""The id of a role that is stored in the transaction that creates it is wrong after the commit.

Cause: CREATE ROLE fires no event trigger, so only the replicas give the role its final id.
"""

import pytest

from support.known_issues import known_issue


@known_issue("the stored id names no role")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_stored_role_id_changes(cluster):
    cluster.retry_transaction("CREATE TABLE grants (role_id oid)")
    cluster.retry_transaction("CREATE ROLE seller; INSERT INTO grants VALUES (to_regrole('seller'))")
    rows = cluster.retry_transaction("SELECT role_id = 'seller'::regrole FROM grants")
    assert rows == [(True,)], "the stored id names no role"
