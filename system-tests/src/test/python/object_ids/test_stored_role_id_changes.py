"""The id of a role that is stored in the transaction that creates it must stay valid after the commit.

CREATE ROLE fires no event trigger. The agent renumbers the role after the statement, but cannot do so inside a routine.
"""

import pytest

from support.known_issues import known_issue

CREATION = "CREATE ROLE seller IN ROLE staff; INSERT INTO grants VALUES (to_regrole('seller'));"


@pytest.mark.cluster(dispatchers=1)
def test_id_of_new_role_is_final(cluster):
    check_stored_id(cluster, CREATION + "CREATE SCHEMA stalls; GRANT USAGE ON SCHEMA stalls TO seller")


@known_issue("the stored id names no role")
@pytest.mark.cluster(dispatchers=1)
def test_id_of_role_from_routine_is_final(cluster):
    check_stored_id(cluster, f"DO $$ BEGIN {CREATION} END $$")


def check_stored_id(cluster, script):
    cluster.retry_transaction("CREATE TABLE grants (role_id oid); CREATE ROLE staff")
    cluster.retry_transaction(script)
    for replica in (1, 2):
        rows = cluster.retry_transaction(
            "SELECT role_id = 'seller'::regrole, pg_has_role('seller', 'staff', 'MEMBER') FROM grants", replica=replica)
        assert rows == [(True, True)], "the stored id names no role"
