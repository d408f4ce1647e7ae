"""A session keeps its current role, as on one server, when the role is renamed or dropped and another one gets its name.

Trigger: a pooled connection of the application's login has the role `tenant`. The administrator then reuses that name for another
tenant. Without an error, the open session had the new tenant's privileges, and row security showed it that tenant's rows.
Cause: the session's state had only the role's name, which each backend resolved again.
"""

import contextlib
import itertools

import pytest

from support.cluster import PASSWORD, Cluster
from support.imports import Source
from support.sql import execute, try_execute

SCHEMA = """CREATE TABLE orders (id int PRIMARY KEY, customer text);
    INSERT INTO orders VALUES (1, 'old'), (2, 'new');
    ALTER TABLE orders ENABLE ROW LEVEL SECURITY"""
CREATE_LOGIN = f"CREATE ROLE {{login}} LOGIN NOINHERIT PASSWORD '{PASSWORD}'"
CREATE_TENANT = """CREATE ROLE {role} ROLE {login}; GRANT SELECT ON orders TO {role};
    CREATE POLICY {role}_{customer} ON orders TO {role} USING (customer = '{customer}')"""
# Each precedes the creation of the new tenant.
REMOVALS = {"rename": "ALTER ROLE {role} RENAME TO former_{role}",
            "drop": "DROP POLICY {role}_old ON orders; REVOKE ALL ON orders FROM {role}; DROP ROLE {role}"}
# The statement of the administrator before the login, the startup options, and the session's statement.
ASSIGNMENTS = {
    "command": ("", "", "SET ROLE {role}"),
    "function": ("", "", "SELECT set_config('role', '{role}', false)"),
    "block": ("", "", "DO $$ BEGIN SET ROLE {role}; END $$"),
    "before_reset_all": ("", "", "SET ROLE {role}; RESET ALL"),
    "before_local": ("", "", "SET ROLE {role}; SET LOCAL ROLE NONE"),
    "option": ("", "-crole={role}", "SELECT"),
    "default": ("ALTER ROLE {login} SET role = {role}", "", "SELECT")}
QUERY = "SELECT customer FROM orders"
LATER_STATEMENTS = [QUERY, f"{QUERY} WHERE id = 2", f"SET work_mem = '5MB'; RESET ALL; {QUERY}", QUERY, f"RESET ROLE; {QUERY}",
                    f"SET ROLE {{role}}; {QUERY}", QUERY]


@pytest.fixture(scope="module")
def servers():
    with Cluster(dispatchers=1) as cluster, Source(cluster) as source:
        cluster.retry_transaction(SCHEMA)
        source.execute(SCHEMA)
        yield cluster, source


def read_after_reuse(server, assignment, removal):
    """Returns (rows, SQLSTATE) for each later statement of a session whose role has lost its name."""
    names = {"login": f"login_{assignment}_{removal}", "role": f"tenant_{assignment}_{removal}"}
    preparation, options, statement = (text.format(**names) for text in ASSIGNMENTS[assignment])
    server.execute(f"{CREATE_LOGIN}; {CREATE_TENANT}; {preparation}".format(customer="old", **names))
    with contextlib.closing(server.connect(user=names["login"], options=options)) as connection:
        execute(connection, statement)
        assert execute(connection, QUERY) == [("old",)]
        server.execute(REMOVALS[removal].format(**names))
        server.execute(CREATE_TENANT.format(customer="new", **names))
        # A new session of the same login fills the caches under the same name.
        assert server.execute(f"SET ROLE {names['role']}; {QUERY}", user=names["login"]) == [("new",)]
        return [try_execute(connection, sql.format(**names)) for sql in LATER_STATEMENTS]


@pytest.mark.parametrize("assignment, removal", itertools.product(ASSIGNMENTS, REMOVALS))
def test_session_keeps_its_role_after_reuse_of_name(servers, assignment, removal):
    actual, expected = (read_after_reuse(server, assignment, removal) for server in servers)
    assert actual == expected


def test_role_of_own_transaction_keeps_its_identity(servers):
    for server in servers:
        server.execute("CREATE ROLE recreated")
        with contextlib.closing(server.connect()) as connection:
            execute(connection, "DROP ROLE recreated; CREATE ROLE recreated ROLE CURRENT_USER; SET ROLE recreated")
            server.execute("ALTER ROLE recreated RENAME TO renamed; CREATE ROLE recreated; GRANT recreated TO CURRENT_USER")
            assert execute(connection, "SELECT current_user::text") == [("renamed",)]


def test_control_other_role_is_renamed(servers):
    for server in servers:
        server.execute("CREATE ROLE kept; CREATE ROLE other; GRANT kept TO CURRENT_USER")
        with contextlib.closing(server.connect()) as connection:
            execute(connection, "SET ROLE kept")
            server.execute("ALTER ROLE other RENAME TO another")
            assert execute(connection, "SELECT current_user::text") == [("kept",)]
