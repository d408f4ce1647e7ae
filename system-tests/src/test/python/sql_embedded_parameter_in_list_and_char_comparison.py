#!/usr/bin/python3
"""On the embedded engine, one untyped parameter in a varchar list and a char comparison selects wrong rows.

Trigger: the parameter has a trailing space. The control runs on PostgreSQL.
Expected: the rows of PostgreSQL, or 0A000.
Cause: H2 overwrites the parameter's type with that of the char column.
"""

import psycopg

from harness import Cluster, run_reproducer

QUERY = "SELECT id FROM seats WHERE label IN (%(code)s, 'z') AND code = %(code)s"
EXPECTED_ROWS = [(1,)]


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, engine="postgres" if is_control else "embedded", replicas=1, dispatchers=1) as cluster:
        cluster.retry_transaction("CREATE TABLE seats (id int, label varchar(3) PRIMARY KEY, code char(3))")
        cluster.retry_transaction("INSERT INTO seats VALUES (1, 'a ', 'a'), (2, 'a', 'a ')")
        with psycopg.connect(**cluster.get_connection_options(), autocommit=True) as connection:
            try:
                rows = sorted(connection.execute(QUERY, {"code": "a "}))
            except psycopg.errors.FeatureNotSupported:
                return True, "the query got 0A000"
    return rows == EXPECTED_ROWS, f"the query returned {rows}, expected {EXPECTED_ROWS}"


run_reproducer(reproduce)
