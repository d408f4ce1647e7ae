"""On the embedded engine, three forms of ALTER TABLE have another outcome than on PostgreSQL.

Trigger: a new CHECK names a column that a later action adds; two actions change one column's type; a view reads another
  column of the table.
Cause: the actions run one after another, and a change of columns copies the table.
"""

import psycopg
import pytest

from support.known_issues import known_issue

EXPECTED_STATES = {
    "ALTER TABLE seats ADD low int CHECK (low < high), ADD high int": "00000",
    "ALTER TABLE seats ALTER price TYPE bigint, ALTER price TYPE text": "0A000",
    "ALTER TABLE shows ALTER price TYPE bigint": "00000",
}


@known_issue("the SQLSTATEs are 42703 00000 0A000")
@pytest.mark.cluster(engine="embedded", replicas=1, dispatchers=1)
def test_embedded_alter_table_outcome_differs(cluster):
    cluster.retry_transaction("CREATE TABLE seats (id int, price int); CREATE TABLE shows (id int, price int);"
                              "CREATE VIEW show_ids AS SELECT id FROM shows")
    states = []
    with psycopg.connect(**cluster.get_connection_options(), autocommit=True) as connection:
        for sql in EXPECTED_STATES:
            try:
                connection.execute(sql)
                states.append("00000")
            except psycopg.Error as error:
                states.append(error.sqlstate)
    assert states == list(EXPECTED_STATES.values()), f"the SQLSTATEs are {' '.join(states)}"
