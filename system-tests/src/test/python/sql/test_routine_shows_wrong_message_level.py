"""A routine's SHOW ALL must list the client_min_messages that the session has set.

Trigger: a routine runs EXECUTE 'SHOW ALL'.
Expected: `warning`, which the session has set. It was `log`.
Former cause: trace.sql hides the level of NestedStatementTrace in functions and views, but not in SHOW.
"""

import pytest

from support.sql import execute


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_routine_shows_wrong_message_level(shared_cluster):
    query = "SHOW ALL"
    connection = shared_cluster.connect()
    execute(connection, f"""CREATE FUNCTION list_settings() RETURNS TABLE (name text, value text, description text)
        LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY EXECUTE '{query}'; END $$""")
    execute(connection, "SET client_min_messages = warning")
    value = dict(execute(connection, "SELECT name, value FROM list_settings()"))["client_min_messages"]
    assert value == "warning", f"the session has set 'warning', and the routine read {value!r}"
