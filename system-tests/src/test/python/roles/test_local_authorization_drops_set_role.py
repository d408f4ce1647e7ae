"""An assignment of `session_authorization` ends the session's SET ROLE for as long as on one server, in each of its forms.

Trigger: after SET ROLE, a transaction returns to the login with `set_config('session_authorization', login, true)`, and the
database has any routine with SET ROLE. All later transactions then ran as the login, and read every tenant's rows.
Cause: the server also resets `role`, but only the syntax SET SESSION AUTHORIZATION was journaled under that name. SettingTracker
took the changed role for a routine's session-level assignment, or without such a routine missed the change.
"""

import contextlib

import pytest

from support.cluster import PASSWORD
from support.imports import Source
from support.sql import execute, execute_all

SCHEMA = f"""CREATE ROLE tenant; CREATE ROLE application LOGIN PASSWORD '{PASSWORD}' IN ROLE tenant;
    CREATE TABLE orders (id int PRIMARY KEY, customer text);
    INSERT INTO orders VALUES (1, 'tenant'), (2, 'other tenant');
    GRANT SELECT ON orders TO PUBLIC;
    ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own_orders ON orders USING (current_user IN (customer, 'application'))"""
ROUTINE = "CREATE PROCEDURE enter_tenant() LANGUAGE plpgsql AS $$ BEGIN SET ROLE tenant; END $$"
QUERY = "SELECT current_user::text, customer FROM orders ORDER BY id"
CHANGES = [
    "SET LOCAL SESSION AUTHORIZATION application", "SET SESSION AUTHORIZATION application", "RESET SESSION AUTHORIZATION",
    "SET LOCAL session_authorization = application", "SET session_authorization = application", "RESET session_authorization",
    "SET LOCAL \"Session_Authorization\" TO DEFAULT", "DO $$ BEGIN SET session_authorization = application; END $$",
    *(f"SELECT set_config('{name}', {value}, {is_local})" for name in ("session_authorization", "SESSION_AUTHORIZATION")
      for value in ("'application'", "NULL") for is_local in ("true", "false"))]


def read_around_commit(server, change):
    with contextlib.closing(server.connect(user="application")) as connection:
        execute_all(connection, "SET ROLE tenant", "BEGIN")
        return [execute(connection, sql) for sql in (change, QUERY, "COMMIT", QUERY)]


@pytest.mark.cluster(dispatchers=1)
def test_role_matches_one_server(cluster):
    with Source(cluster) as source:
        for definition in (SCHEMA, ROUTINE):
            cluster.retry_transaction(definition)
            source.execute(definition)
            actual, expected = ({sql: read_around_commit(server, sql) for sql in CHANGES} for server in (cluster, source))
            assert actual == expected
