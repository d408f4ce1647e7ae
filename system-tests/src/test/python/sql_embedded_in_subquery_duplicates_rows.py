#!/usr/bin/python3
"""Wrong answer (E1): on the embedded engine, IN with a subquery returns one row several times.

Trigger: an indexed date column is compared with a subquery of timestamps, several of which have the same date.
An indexed real column and a subquery of double precision behave alike.
Expected: each row matches once. 0A000 is accepted too.
Actual: SELECT repeats the row, so sums are wrong. UPDATE reports too many rows, and DELETE gets XX000.
Probable cause: H2 converts each value of the subquery to the column's type and looks it up in the index. Distinct
values become equal in that conversion, and no type rule refuses the comparison.
The control has no index on the date column.
"""

import psycopg2.errors

from harness import Cluster, run_reproducer

CONDITION = "WHERE day IN (SELECT starts_at FROM shows)"
EXPECTED_RESULTS = {
    "SELECT sum(amount) FROM daily_sales": [(10,)],
    "UPDATE daily_sales SET amount = amount + 1": 1,
    "DELETE FROM daily_sales": 1,
}


def reproduce(launcher, port, is_control):
    mismatches = []
    with Cluster(launcher, port, engine="embedded", replicas=1, dispatchers=1) as cluster:
        cluster.execute(f"""
            CREATE TABLE daily_sales (day date {'' if is_control else 'PRIMARY KEY'}, amount int);
            CREATE TABLE shows (starts_at timestamp);
            INSERT INTO daily_sales VALUES ('2030-01-01', 10), ('2030-01-02', 20);
            INSERT INTO shows VALUES ('2030-01-01 00:00'), ('2030-01-01 18:00'), ('2030-01-01 21:00')""")
        for sql, expected_result in EXPECTED_RESULTS.items():
            try:
                result = cluster.execute(f"{sql} {CONDITION}")
            except (psycopg2.errors.FeatureNotSupported, psycopg2.errors.InternalError_) as error:
                result = error.pgcode
            if result not in (expected_result, "0A000"):
                mismatches.append(f"{sql.split()[0]} gave {result}, expected {expected_result}")
    return not mismatches, "; ".join(mismatches) or "each statement gave PostgreSQL's result or 0A000"


run_reproducer(reproduce)
