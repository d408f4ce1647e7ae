#!/usr/bin/python3
"""A routine's SHOW ALL must list the client_min_messages that the session has set.

Class: wrong answer. Promises: S1, C7.
Trigger: a routine runs EXECUTE 'SHOW ALL'.
Expected: `warning`, which the session has set. It was `log`.
Cause of the bug: trace.sql hides the level of NestedStatementTrace in functions and views, but not in SHOW.
Control: the dynamic statement reads pg_settings.
"""

from harness import Cluster, execute, run_reproducer


def reproduce(launcher, port, is_control):
    query = "SELECT name, setting, short_desc FROM pg_settings" if is_control else "SHOW ALL"
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        connection = cluster.connect()
        execute(connection, f"""CREATE FUNCTION list_settings() RETURNS TABLE (name text, value text, description text)
            LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY EXECUTE '{query}'; END $$""")
        execute(connection, "SET client_min_messages = warning")
        value = dict(execute(connection, "SELECT name, value FROM list_settings()"))["client_min_messages"]
        return value == "warning", f"the session has set 'warning', and the routine read {value!r}"


run_reproducer(reproduce)
