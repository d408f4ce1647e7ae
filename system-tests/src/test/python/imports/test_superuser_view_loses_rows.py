"""A superuser's view and SECURITY DEFINER function silently skip rows after an import.

Trigger: they belong to the source's superuser, and use another role's table with FORCE ROW LEVEL SECURITY.
Expected: the source's results.
Former cause: source-roles.sql makes the former superuser a member of the table's owner. That replaces "permission
  denied" with the rows that the policy admits. collect-refusals.sql checks only the privileges.
"""

import pytest

from support.imports import Source, run_import

SCHEMA = """CREATE ROLE app;
CREATE TABLE orders (id int PRIMARY KEY, tenant text);
INSERT INTO orders VALUES (1, 'north'), (2, 'south');
ALTER TABLE orders OWNER TO app, ENABLE ROW LEVEL SECURITY;
CREATE POLICY by_tenant ON orders USING (tenant = current_setting('shop.tenant', true));
CREATE VIEW order_count AS SELECT count(*) FROM orders;
CREATE FUNCTION purge_orders() RETURNS bigint LANGUAGE sql SECURITY DEFINER
    AS 'WITH deleted AS (DELETE FROM public.orders RETURNING id) SELECT count(*) FROM deleted'"""
QUERY = "SET shop.tenant = 'north'; SELECT (TABLE order_count), purge_orders()"


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_superuser_view_loses_rows(cluster):
    with Source(cluster) as source:
        source.execute(SCHEMA)
        source.execute("ALTER TABLE orders FORCE ROW LEVEL SECURITY")
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            raise RuntimeError(f"import exited with {exit_code}: {output}")
        expected = source.execute(QUERY)
        actual = cluster.execute(QUERY)
        assert actual == expected, f"(counted rows, deleted rows) is {actual} in the cluster, expected {expected}"
