"""On the embedded engine, an UPDATE that compares varchar with bpchar changes a wrong row.

Trigger: a varchar column holds 'a ' with a trailing space, and is compared with a parameter of type bpchar.
Expected: PostgreSQL compares both as bpchar, so that row matches. 0A000 is accepted too.
"""

import psycopg
import pytest

BPCHAR_OID = 1042


@pytest.mark.cluster(engine="embedded", replicas=1, dispatchers=1)
def test_embedded_bpchar_parameter(cluster):
    cluster.execute("CREATE TABLE seats (code varchar(5) PRIMARY KEY, price int)")
    cluster.execute("INSERT INTO seats VALUES ('a ', 0), ('b', 0)")
    with psycopg.connect(**cluster.get_connection_options(), autocommit=True) as connection:
        result = connection.pgconn.exec_params(
            b"UPDATE seats SET price = 1 WHERE NOT (code = $1)", [b"a "], [BPCHAR_OID])
        outcome = (result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or result.command_status).decode()
    assert outcome in ("UPDATE 1", "0A000"), f"{outcome}, expected UPDATE 1 or 0A000"
