"""On PostgreSQL 15, a role with CREATEROLE can join the cluster's owner, or grant `pg_monitor`.

Effect: as the owner it can grant itself REPLICATION, and stream all tables despite row security. On one server, only a
superuser can.

Cause: that version lets CREATEROLE grant every role that is no superuser, and the cluster's owner is none.
"""

import pytest

from support.cluster import PASSWORD
from support.known_issues import known_issue
from support.sql import try_execute

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1)


def join_owner(cluster, attribute):
    cluster.retry_transaction(f"CREATE ROLE manager LOGIN {attribute} PASSWORD '{PASSWORD}'")
    return try_execute(cluster.connect(user="manager"), "GRANT lazyrep TO manager")[1]


@known_issue("GRANT got None")
def test_role_cannot_join_owner(cluster):
    sqlstate = join_owner(cluster, "CREATEROLE")
    assert sqlstate == "42501", f"GRANT got {sqlstate}"


def test_control_without_createrole(cluster):
    assert join_owner(cluster, "NOCREATEROLE") == "42501"
