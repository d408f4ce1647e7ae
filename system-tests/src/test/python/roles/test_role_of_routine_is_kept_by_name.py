"""A session follows the name of a role that a routine has created in the transaction of its SET ROLE.

Trigger: a DO block creates a role, and the same transaction takes it. The role is renamed, and another one gets its name.
Cause: such a role has neither a key nor its final id before the commit, so RoleDirectory cannot bind it.
"""

import contextlib

import pytest

from support.known_issues import known_issue
from support.sql import execute

CREATE_ROLE = "CREATE ROLE tenant ROLE CURRENT_USER"

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1)


def check_role(cluster, creation):
    with contextlib.closing(cluster.connect()) as connection:
        execute(connection, f"{creation}; SET ROLE tenant")
        cluster.execute(f"ALTER ROLE tenant RENAME TO former_tenant; {CREATE_ROLE}")
        [(role,)] = execute(connection, "SELECT current_user::text")
    assert role == "former_tenant", f"the session has the role {role}"


@known_issue("the session has the role tenant")
def test_role_of_routine(cluster):
    check_role(cluster, f"DO $$ BEGIN {CREATE_ROLE}; END $$")


def test_control_role_of_statement(cluster):
    check_role(cluster, CREATE_ROLE)
