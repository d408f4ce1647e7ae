"""The embedded engine stores a floating-point NaN in an integer column as 0.

Trigger: no fault. A driver binds float('nan'), such as a missing value of a data frame, for an integer or bigint
  column, or a query casts NaN to such a type.
Expected: 22003 as on PostgreSQL, or 0A000.
Former cause: the conversion of a floating-point value to an integer type (engine-h2, Conversions) has no check for NaN,
  which Java's rounding turns into 0.
"""

import psycopg
import pytest

STATEMENTS = ["INSERT INTO prices (id, cents) VALUES (1, %s) RETURNING cents",
              "INSERT INTO prices (id, total_cents) VALUES (2, %s) RETURNING total_cents",
              "SELECT CAST(%s AS integer)"]


@pytest.mark.cluster(engine="embedded", replicas=1, dispatchers=1)
def test_embedded_stores_nan_as_zero(cluster):
    outcomes = []
    cluster.execute("CREATE TABLE prices (id int PRIMARY KEY, cents int, total_cents bigint)")
    connection = psycopg.connect(**cluster.get_connection_options(), autocommit=True)
    for sql in STATEMENTS:
        try:
            outcomes.append(connection.execute(sql, [float("nan")]).fetchall())
        except psycopg.Error as error:
            outcomes.append(error.sqlstate)
    assert all(outcome in ("22003", "0A000") for outcome in outcomes), f"outcomes={outcomes}, expected 22003 or 0A000 for each"
