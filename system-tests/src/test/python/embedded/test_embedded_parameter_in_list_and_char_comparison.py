"""On the embedded engine, one untyped parameter in a varchar list and a char comparison selects wrong rows.

Trigger: the parameter has a trailing space.
Expected: the rows of PostgreSQL, or 0A000.
Cause: H2 overwrites the parameter's type with that of the char column.
"""

import psycopg
import pytest

from support.known_issues import known_issue

QUERY = "SELECT id FROM seats WHERE label IN (%(code)s, 'z') AND code = %(code)s"
EXPECTED_ROWS = [(1,)]


@known_issue("the query returned")
@pytest.mark.cluster(engine="embedded", replicas=1, dispatchers=1)
def test_embedded_parameter_in_list_and_char_comparison(cluster):
    cluster.retry_transaction("CREATE TABLE seats (id int, label varchar(3) PRIMARY KEY, code char(3))")
    cluster.retry_transaction("INSERT INTO seats VALUES (1, 'a ', 'a'), (2, 'a', 'a ')")
    with psycopg.connect(**cluster.get_connection_options(), autocommit=True) as connection:
        try:
            rows = sorted(connection.execute(QUERY, {"code": "a "}))
        except psycopg.errors.FeatureNotSupported:
            return
    assert rows == EXPECTED_ROWS, f"the query returned {rows}, expected {EXPECTED_ROWS}"
