#!/usr/bin/python3
"""Wrong answer (S1, C7): a SET LOCAL becomes the session's value, and a later INSERT goes to that tenant's table.

Trigger: after SET LOCAL search_path, the transaction calls a function that has a SET search_path clause and calls
set_config('search_path', ..., true). Another routine, which is never called, has a SET search_path statement.
Expected: the session has its former value after COMMIT. 0A000 is accepted too.
Actual: it keeps the value of SET LOCAL. TimeZone behaves alike.
Cause: the end of the function restores the parameter but not its journal entry. SettingTracker.applyNestedChange
attributes the difference to a routine's session-level SET, without checking that such a routine has run.
The control omits the routine that is never called.
"""

import psycopg2.errors

from harness import Cluster, execute, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        cluster.execute("""
            CREATE SCHEMA tenant;
            CREATE TABLE tenant.orders (id int PRIMARY KEY);
            CREATE TABLE public.orders (id int PRIMARY KEY);
            CREATE FUNCTION count_orders(schema_name text) RETURNS bigint LANGUAGE plpgsql SET search_path = '' AS $$
            BEGIN
                PERFORM set_config('search_path', schema_name, true);
                RETURN (SELECT count(*) FROM orders);
            END$$""")
        if not is_control:
            cluster.execute(
                "CREATE PROCEDURE select_public() LANGUAGE plpgsql AS $$BEGIN SET search_path = public; END$$")
        connection = cluster.connect()
        try:
            for sql in ("BEGIN", "SET LOCAL search_path = tenant", "SELECT public.count_orders('public')", "COMMIT"):
                execute(connection, sql)
        except psycopg2.errors.FeatureNotSupported:
            return not is_control, "the transaction got 0A000"
        execute(connection, "INSERT INTO orders VALUES (1)")
        [row_counts] = cluster.execute(
            "SELECT (SELECT count(*) FROM tenant.orders), (SELECT count(*) FROM public.orders)")
    return row_counts == (0, 1), f"row counts of (tenant.orders, public.orders) are {row_counts}, expected (0, 1)"


run_reproducer(reproduce)
