#!/usr/bin/python3
"""Wrong answer (C7, S1): a routine's SET is lost at COMMIT, and the next INSERT goes to another schema's table.

Trigger: one transaction runs RESET ALL and then a routine with SET, as in "RESET ALL; CALL select_tenant()".
Expected: the routine's value lasts for the session. 0A000 is accepted too.
Actual: the call succeeds, and the session has the default value afterwards.
Cause: SettingTracker.applyNestedChange returns without an assignment if the journal has the entry of RESET ALL.
The control sends the two statements as separate transactions.
"""

import psycopg2.errors

from harness import Cluster, execute, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        cluster.execute("""
            CREATE SCHEMA tenant;
            CREATE TABLE tenant.orders (id int PRIMARY KEY);
            CREATE TABLE public.orders (id int PRIMARY KEY);
            CREATE PROCEDURE select_tenant() LANGUAGE plpgsql AS $$BEGIN SET search_path = tenant; END$$""")
        connection = cluster.connect()
        statements = ["RESET ALL", "CALL select_tenant()"]
        try:
            for sql in statements if is_control else ["; ".join(statements)]:
                execute(connection, sql)
        except psycopg2.errors.FeatureNotSupported:
            return not is_control, "the call got 0A000"
        execute(connection, "INSERT INTO orders VALUES (1)")
        [row_counts] = cluster.execute(
            "SELECT (SELECT count(*) FROM tenant.orders), (SELECT count(*) FROM public.orders)")
    return row_counts == (1, 0), f"row counts of (tenant.orders, public.orders) are {row_counts}, expected (1, 0)"


run_reproducer(reproduce)
