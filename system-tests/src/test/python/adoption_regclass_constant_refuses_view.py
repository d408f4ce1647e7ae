#!/usr/bin/python3
"""An import refuses a valid view that names a table only in a regclass constant.

Class: other. Promises: O24, O33.
Trigger: a view calls pg_total_relation_size('sales'), and its owner has no privilege on sales, which it does not need.
Expected: the import succeeds, and the view works.
Actual: "the owner monitor of view public.sizes has no privilege on public.sales", and nothing is imported.
Cause: collect-refusals.sql takes every pg_depend row of the view's rule for a relation that the view reads.
Control: the owner has SELECT on the table.
"""

from adoption_support import Source, run_import
from harness import Cluster, run_reproducer

SCHEMA = """CREATE ROLE monitor;
CREATE TABLE sales (id int PRIMARY KEY);
CREATE VIEW sizes AS SELECT pg_total_relation_size('sales') AS byte_count;
ALTER VIEW sizes OWNER TO monitor"""


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute(SCHEMA)
        if is_control:
            source.execute("GRANT SELECT ON sales TO monitor")
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            return False, f"import exited with {exit_code}: {output.split('cannot be replicated: ')[-1]}"
        rows = cluster.execute("SELECT byte_count > 0 FROM sizes")
        return rows == [(True,)], f"the imported view returns {rows}"


run_reproducer(reproduce)
