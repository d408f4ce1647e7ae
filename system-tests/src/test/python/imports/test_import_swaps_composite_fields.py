"""An import swaps the fields of stored values whose type is the row type of a reordered inheritance child.

Trigger: the parent got a column after its child was created, and an audit table stores rows of the child.
Former cause: pg_dump reorders the child's columns, but composite values are copied and compared as positional text.
"""

import pytest

from support.imports import Source, run_import

QUERY = "SELECT (old_row).seat, (old_row).price FROM audit"


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_import_swaps_composite_fields(cluster):
    statements = ["CREATE TABLE seated (seat int) INHERITS (tickets)", "ALTER TABLE tickets ADD price int"]
    with Source(cluster) as source:
        source.execute(f"""CREATE TABLE tickets (id int); {';'.join(statements)};
            INSERT INTO seated (id, seat, price) VALUES (1, 7, 120);
            CREATE TABLE audit (id int PRIMARY KEY, old_row seated); INSERT INTO audit SELECT 1, s FROM seated s""")
        exit_code, output = run_import(cluster, source)
        assert exit_code == 0, output
        expected, actual = source.execute(QUERY), cluster.retry_transaction(QUERY)
        assert actual == expected, f"(seat, price) is {expected} in the source and {actual} in the cluster"
