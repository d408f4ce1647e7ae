#!/usr/bin/python3
"""Other broken promise (S1): a valid PL/pgSQL function with a variable named notify gets 42601.

Trigger: the declaration "notify boolean;" follows another declaration.
Expected: the function is created, as on PostgreSQL.
Actual: syntax error at or near "IF".
Cause: RoutineRefusals.isChannelCommand takes the declaration for a NOTIFY statement, which NotifyRewriter replaces.
The control names the variable should_notify.
"""

import psycopg2.errors

from harness import Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    variable_name = "should_notify" if is_control else "notify"
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        try:
            cluster.execute(f"""
                CREATE FUNCTION get_preference() RETURNS boolean LANGUAGE plpgsql AS $$
                DECLARE
                    user_id int;
                    {variable_name} boolean;
                BEGIN
                    {variable_name} := true;
                    RETURN {variable_name};
                END$$""")
        except (psycopg2.errors.SyntaxError, psycopg2.errors.FeatureNotSupported) as error:
            return False, f"CREATE FUNCTION got {error.pgcode}: {error.diag.message_primary}"
        rows = cluster.execute("SELECT get_preference()")
    return rows == [(True,)], f"rows={rows}, expected [(True,)]"


run_reproducer(reproduce)
