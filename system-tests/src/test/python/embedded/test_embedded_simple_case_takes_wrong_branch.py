"""On the embedded engine, "CASE true WHEN holder IS NOT NULL" takes the wrong branch.

Trigger: a simple CASE has a WHEN value with IS [NOT] NULL or NOT, in a view, a derived table or a generated column.
Expected: the operand is compared with the value of that condition. 0A000 is accepted too.
Probable cause: H2 parses these expressions again from the SQL that it generates, which is "WHEN IS NOT NULL".
"""

import psycopg2.errors
import pytest

EXPECTED_ROWS = [("sold",), ("free",)]


@pytest.mark.cluster(engine="embedded", replicas=1, dispatchers=1)
def test_embedded_simple_case_takes_wrong_branch(cluster):
    expression = "CASE true WHEN holder IS NOT NULL THEN 'sold' ELSE 'free' END"
    query = f"SELECT id, {expression} AS state FROM seats"
    statements = {
        "derived table": f"SELECT state FROM ({query}) states ORDER BY id",
        "generated column": f"""
            ALTER TABLE seats ADD stored_state text GENERATED ALWAYS AS ({expression}) STORED;
            SELECT stored_state FROM seats ORDER BY id""",
        "view": f"CREATE VIEW seat_states AS {query}; SELECT state FROM seat_states ORDER BY id",
    }
    wrong_rows = {}
    cluster.execute("CREATE TABLE seats (id int PRIMARY KEY, holder text)")
    cluster.execute("INSERT INTO seats VALUES (1, 'A'), (2, NULL)")
    for context_name, sql in statements.items():
        try:
            rows = cluster.execute(sql)
        except psycopg2.errors.FeatureNotSupported:
            continue
        if rows != EXPECTED_ROWS:
            wrong_rows[context_name] = rows
    assert not wrong_rows, f"wrong_rows={wrong_rows}, expected {EXPECTED_ROWS} or 0A000"
