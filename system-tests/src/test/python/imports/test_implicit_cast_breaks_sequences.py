"""After the import of a source with an implicit cast to text, inserts into a serial column fail.

Trigger: the source has CREATE CAST (bigint AS text) WITH INOUT AS IMPLICIT, as old applications need.
Expected: the check refuses the cast, or the statements work as in the source.
Former cause: the agent's SQL concatenates text with numbers, as in lazyrep_internal.draw_value (sequences.sql) and
  WalTracker.SLOT_NAME, which such a cast makes ambiguous. collect-refusals.sql does not read pg_cast.
"""

import psycopg2
import pytest

from support.imports import Source, run_import

INSERT = "INSERT INTO sales (seat) SELECT generate_series(1, 200)"


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_implicit_cast_breaks_sequences(cluster):
    with Source(cluster) as source:
        source.execute("CREATE TABLE sales (id serial PRIMARY KEY, seat int)")
        source.execute("CREATE CAST (bigint AS text) WITH INOUT AS IMPLICIT")
        source.execute(INSERT)
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            assert "cannot be replicated:" in output, f"the import failed: {output.splitlines()[-1]}"
            return
        try:
            for _ in range(5):
                cluster.execute(INSERT)
        except psycopg2.Error as error:
            pytest.fail(f"the import exited with 0, and INSERT gets {error.pgcode}: {error.diag.message_primary}")
