"""Neither a replay nor a routine's reset gives a session another role than on one server.

Trigger: (1) `BEGIN; SET [LOCAL] ROLE tenant`, and that name is reused before the block's first query. (2) The login has
stored default `role = tenant`, the name is reused, and a routine resets the role. (3) The role is a startup option, and a
routine runs `RESET ROLE` in a block. The session read other tenants' rows.
Cause: (1) the history is replayed as text. (2) A routine gets the backend's reset value, which the backend has resolved by name.
(3) That value is the login, and the refusal came only at the commit.
"""

import contextlib

import pytest

from support.cluster import PASSWORD, Cluster
from support.imports import Source
from support.sql import execute, try_execute

SCHEMA = """CREATE TABLE orders (id int PRIMARY KEY, customer text);
    INSERT INTO orders VALUES (1, 'old'), (2, 'new');
    ALTER TABLE orders ENABLE ROW LEVEL SECURITY"""
CREATE_LOGIN = f"""CREATE ROLE {{login}} LOGIN NOINHERIT PASSWORD '{PASSWORD}'; GRANT SELECT ON orders TO {{login}};
    CREATE POLICY {{login}} ON orders TO {{login}} USING (true)"""
CREATE_TENANT = """CREATE ROLE {role} ROLE {login}; GRANT SELECT ON orders TO {role};
    CREATE POLICY {role}_{customer} ON orders TO {role} USING (customer = '{customer}')"""
SET_DEFAULT = "ALTER ROLE {login} SET role = {role}"
ROUTINE_RESET = "DO $$ BEGIN RESET ROLE; END $$"
# The administrator's statement before the login, the startup options, and the session's statements before and after the reuse.
CASES = {
    "local_role_in_block": ("", "", ["BEGIN", "SET LOCAL ROLE {role}"], []),
    "role_in_block": ("", "", ["BEGIN", "SET ROLE {role}"], []),
    "default_and_routine": (SET_DEFAULT, "", [], [ROUTINE_RESET]),
    "default_and_local_function": (SET_DEFAULT, "", [], ["BEGIN", "SELECT set_config('role', NULL, true)"])}


@pytest.fixture(scope="module")
def servers():
    with Cluster(dispatchers=1) as cluster, Source(cluster) as source:
        cluster.retry_transaction(SCHEMA)
        source.execute(SCHEMA)
        yield cluster, source


def read_customers(server, name, case, reuses_name):
    """Returns the customers that the session reads. A statement that fails yields none."""
    names = {"login": f"login_{name}", "role": f"tenant_{name}"}
    preparation, options, earlier_statements, later_statements = case
    server.execute(f"{CREATE_LOGIN}; {CREATE_TENANT}; {preparation}".format(customer="old", **names))
    with contextlib.closing(server.connect(user=names["login"], options=options.format(**names))) as connection:
        for sql in earlier_statements:
            execute(connection, sql.format(**names))
        if reuses_name:
            server.execute(f"ALTER ROLE {{role}} RENAME TO former_{{role}}; {CREATE_TENANT}".format(customer="new", **names))
        for sql in later_statements:
            try_execute(connection, sql)
        rows, _ = try_execute(connection, "SELECT customer FROM orders ORDER BY id")
        return [customer for customer, in rows or []]


def check_customers(servers, name, case, reuses_name):
    actual, expected = (read_customers(server, name, case, reuses_name) for server in servers)
    assert expected == ["old"]
    assert "new" not in actual, f"the old tenant's session reads the rows of {actual}"


@pytest.mark.parametrize("name", CASES)
def test_session_keeps_role_after_reuse_of_name(servers, name):
    check_customers(servers, name, CASES[name], reuses_name=True)


def test_routine_reset_keeps_startup_role(servers):
    check_customers(servers, "option", ("", "-crole={role}", [], ["BEGIN", ROUTINE_RESET]), reuses_name=False)


@pytest.mark.parametrize("name", CASES)
def test_control_name_is_not_reused(servers, name):
    check_customers(servers, f"control_{name}", CASES[name], reuses_name=False)


def test_control_client_resets_startup_role(servers):
    check_customers(servers, "control_option", ("", "-crole={role}", [], ["BEGIN", "RESET ROLE"]), reuses_name=False)


@pytest.mark.parametrize("level", ["REPEATABLE READ", "READ COMMITTED"])
def test_control_role_survives_replay_beside_new_table(servers, level):
    cluster, name = servers[0], level.lower().replace(" ", "_")
    cluster.execute(f"CREATE ROLE {name} ROLE CURRENT_USER")
    with contextlib.closing(cluster.connect()) as connection:
        execute(connection, f"BEGIN ISOLATION LEVEL {level}; SET LOCAL ROLE {name}")
        cluster.execute(f"CREATE TABLE {name} AS SELECT 1 AS id")
        assert execute(connection, "SELECT current_user::text") == [(name,)]
