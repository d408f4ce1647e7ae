"""On the embedded engine, IN with a subquery returns one row several times.

Trigger: an indexed date column is compared with a subquery of timestamps, several of which have the same date. An
  indexed real column and a subquery of double precision behave alike.
Expected: each row matches once. 0A000 is accepted too.
Probable cause: H2 converts each value of the subquery to the column's type and looks it up in the index. Distinct
  values become equal in that conversion, and no type rule refuses the comparison.
"""

import psycopg2.errors
import pytest

CONDITION = "WHERE day IN (SELECT starts_at FROM shows)"
EXPECTED_RESULTS = {
    "SELECT sum(amount) FROM daily_sales": [(10,)],
    "UPDATE daily_sales SET amount = amount + 1": 1,
    "DELETE FROM daily_sales": 1,
}


@pytest.mark.cluster(engine="embedded", replicas=1, dispatchers=1)
def test_embedded_in_subquery_duplicates_rows(cluster):
    mismatches = []
    cluster.execute("""
        CREATE TABLE daily_sales (day date PRIMARY KEY, amount int);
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
    assert not mismatches, "; ".join(mismatches) or "each statement gave PostgreSQL's result or 0A000"
