#!/usr/bin/python3
"""Wrong answer (E1): on the embedded engine, "CASE true WHEN holder IS NOT NULL" takes the wrong branch.

Trigger: a simple CASE has a WHEN value with IS [NOT] NULL or NOT, in a view, a derived table or a generated column.
Expected: the operand is compared with the value of that condition. 0A000 is accepted too.
Actual: the predicate is applied to the operand, so a free seat is shown, and stored, as sold.
Probable cause: H2 parses these expressions again from the SQL that it generates, which is "WHEN IS NOT NULL".
The control uses a searched CASE.
"""

import psycopg2.errors

from harness import Cluster, run_reproducer

EXPECTED_ROWS = [("sold",), ("free",)]


def reproduce(launcher, port, is_control):
    expression = f"CASE {'' if is_control else 'true'} WHEN holder IS NOT NULL THEN 'sold' ELSE 'free' END"
    query = f"SELECT id, {expression} AS state FROM seats"
    statements = {
        "derived table": f"SELECT state FROM ({query}) states ORDER BY id",
        "generated column": f"""
            ALTER TABLE seats ADD stored_state text GENERATED ALWAYS AS ({expression}) STORED;
            SELECT stored_state FROM seats ORDER BY id""",
        "view": f"CREATE VIEW seat_states AS {query}; SELECT state FROM seat_states ORDER BY id",
    }
    wrong_rows = {}
    with Cluster(launcher, port, engine="embedded", replicas=1, dispatchers=1) as cluster:
        cluster.execute("CREATE TABLE seats (id int PRIMARY KEY, holder text)")
        cluster.execute("INSERT INTO seats VALUES (1, 'A'), (2, NULL)")
        for context_name, sql in statements.items():
            try:
                rows = cluster.execute(sql)
            except psycopg2.errors.FeatureNotSupported:
                if is_control:
                    raise
                continue
            if rows != EXPECTED_ROWS:
                wrong_rows[context_name] = rows
    return not wrong_rows, f"wrong_rows={wrong_rows}, expected {EXPECTED_ROWS} or 0A000"


run_reproducer(reproduce)
