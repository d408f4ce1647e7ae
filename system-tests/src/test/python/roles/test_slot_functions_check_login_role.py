"""The slot functions check the current role, as on one server.

Trigger: a session whose login has REPLICATION runs as a tenant's role, after SET ROLE or inside the tenant's SECURITY DEFINER
function. That role could drop a consumer's slot. Conversely, an administrator's SECURITY DEFINER wrapper got 42501.
Cause: the check ran in a SECURITY DEFINER function, which cannot see its caller, and so read `session_user`.

Still open: in a session that the owner has opened, a tenant's role can change `log_min_duration_statement`. The dispatcher checks
that setting, and knows only the login (SessionContext.checkLogThreshold).
"""

import contextlib

import pytest

from support.cluster import PASSWORD, Cluster
from support.imports import Source
from support.known_issues import known_issue
from support.sql import execute, try_execute

ROLES = [
    f"CREATE ROLE tenant LOGIN PASSWORD '{PASSWORD}'",
    f"CREATE ROLE warehouse LOGIN REPLICATION PASSWORD '{PASSWORD}' IN ROLE tenant",
    "CREATE SCHEMA shared; GRANT ALL ON SCHEMA shared TO PUBLIC",
]
CREATE_FUNCTION = """CREATE FUNCTION shared.drop_slot_as_{owner}() RETURNS void LANGUAGE sql SECURITY DEFINER
    AS $$SELECT pg_drop_replication_slot('consumer')$$"""
CREATE_SLOT = """SELECT pg_create_logical_replication_slot('consumer', 'pgoutput')
    WHERE NOT EXISTS (SELECT FROM pg_replication_slots)"""
DROP_SLOT = "SELECT pg_drop_replication_slot('consumer')"


@pytest.fixture(scope="module")
def servers():
    with Cluster(dispatchers=1) as cluster, Source(cluster) as source:
        for server in (cluster, source):
            for statement in ROLES:
                server.execute(statement)
            for owner in ("tenant", "warehouse"):
                server.execute(CREATE_FUNCTION.format(owner=owner), user=owner)
        yield cluster, source


def run_statements(server, user, statements):
    """Returns the SQLSTATE of the last statement, and the remaining slots."""
    server.execute(CREATE_SLOT, user="warehouse")
    with contextlib.closing(server.connect(user=user)) as connection:
        for statement in statements[:-1]:
            execute(connection, statement)
        sqlstate = try_execute(connection, statements[-1])[1]
    return sqlstate, server.execute("SELECT slot_name FROM pg_replication_slots")


def compare_with_one_server(servers, user, statements):
    actual, expected = (run_statements(server, user, statements) for server in servers)
    assert actual == expected, f"(SQLSTATE, slots) is {actual}, and on one server {expected}"


@pytest.mark.parametrize("user, statements", [
    ("warehouse", ["SET ROLE tenant", DROP_SLOT]),
    ("warehouse", ["SELECT shared.drop_slot_as_tenant()"]),
    ("tenant", ["SELECT shared.drop_slot_as_warehouse()"]),
], ids=["set_role", "function_of_tenant", "wrapper"])
def test_current_role_decides(servers, user, statements):
    compare_with_one_server(servers, user, statements)


@known_issue("the SQLSTATE is None, and on one server 42501")
def test_tenant_cannot_set_log_threshold(servers):
    sqlstates = []
    for server in servers:
        with contextlib.closing(server.connect()) as connection:
            execute(connection, "GRANT tenant TO CURRENT_USER")
            execute(connection, "SET ROLE tenant")
            sqlstates.append(try_execute(connection, "SET log_min_duration_statement = -1")[1])
    assert sqlstates[0] == sqlstates[1], f"the SQLSTATE is {sqlstates[0]}, and on one server {sqlstates[1]}"


def test_control_login_role_is_current_role(servers):
    compare_with_one_server(servers, "tenant", [DROP_SLOT])
    compare_with_one_server(servers, "warehouse", [DROP_SLOT])
