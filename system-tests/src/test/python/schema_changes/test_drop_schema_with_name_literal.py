"""Embedded DROP SCHEMA CASCADE gets 0A000 although nothing uses its sequence.

Trigger: a text default in another schema equals the sequence's quoted name.
Former cause: dropSequencesWithoutSchema takes any equal literal for a reference.
"""

import psycopg2
import pytest


@pytest.mark.cluster(engine="embedded", replicas=1, dispatchers=1)
def test_drop_schema_with_name_literal(cluster):
    cluster.execute("CREATE SCHEMA z; CREATE SEQUENCE z.s; CREATE TABLE t (id int PRIMARY KEY, v text DEFAULT %s)",
                    ['"z"."s"'])
    try:
        cluster.execute("DROP SCHEMA z CASCADE")
    except psycopg2.NotSupportedError as error:
        pytest.fail(str(error))
