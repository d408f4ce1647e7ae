"""An import refuses a valid view that names a table only in a regclass constant.

Trigger: a view calls pg_total_relation_size('sales'), and its owner has no privilege on sales, which it does not need.
Expected: the import succeeds, and the view works.
Former cause: collect-refusals.sql takes every pg_depend row of the view's rule for a relation that the view reads.
"""

import pytest

from support.imports import Source, run_import

SCHEMA = """CREATE ROLE monitor;
CREATE TABLE sales (id int PRIMARY KEY);
CREATE VIEW sizes AS SELECT pg_total_relation_size('sales') AS byte_count;
ALTER VIEW sizes OWNER TO monitor"""


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_regclass_constant_refuses_view(cluster):
    with Source(cluster) as source:
        source.execute(SCHEMA)
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            pytest.fail(f"import exited with {exit_code}: {output.split('cannot be replicated: ')[-1]}")
        rows = cluster.execute("SELECT byte_count > 0 FROM sizes")
        assert rows == [(True,)], f"the imported view returns {rows}"
