"""A superuser's view of its own table silently skips rows after an import.

Trigger: the table belongs to the source's superuser, and has FORCE ROW LEVEL SECURITY.
Expected: the source's result, also for a role with BYPASSRLS, and for a superuser with the name of the cluster's owner.
Former cause: the role keeps its privilege on the table, but no longer bypasses the policy.
"""

import pytest

from support.imports import Source, run_import

SCHEMA = """CREATE TABLE orders (id int PRIMARY KEY);
INSERT INTO orders VALUES (1), (2);
ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
CREATE POLICY first_order ON orders USING (id = 1);
CREATE VIEW order_count AS SELECT count(*) FROM orders;
CREATE ROLE auditor BYPASSRLS;
CREATE ROLE lazyrep SUPERUSER NOBYPASSRLS;
CREATE ROLE clerk;
GRANT SELECT ON orders TO auditor, clerk;
CREATE VIEW audit_count AS SELECT count(*) FROM orders;
CREATE FUNCTION count_orders() RETURNS bigint SECURITY DEFINER RETURN (SELECT count(*) FROM orders);
ALTER VIEW audit_count OWNER TO auditor;
ALTER FUNCTION count_orders OWNER TO auditor"""
QUERY = "SET ROLE {}; SELECT count(*) FROM orders"


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_superuser_is_subject_to_own_policy(cluster):
    with Source(cluster) as source:
        source.execute(SCHEMA)
        source.execute("ALTER TABLE orders FORCE ROW LEVEL SECURITY")
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            pytest.fail(f"import exited with {exit_code}: {output}")
        [(row_count,)] = cluster.execute("TABLE order_count")
        if row_count != 2:
            pytest.fail(f"the imported view counts {row_count} of 2 rows")
        rows = cluster.execute("SELECT (TABLE audit_count), count_orders()")
        if rows != [(2, 2)]:
            pytest.fail(f"the view and the routine of auditor count {rows} rows, expected [(2, 2)]")
        counts = [cluster.execute(QUERY.format(role))[0][0] for role in ("auditor", "lazyrep", "clerk")]
        assert counts == [2, 2, 1], f"auditor, lazyrep and clerk count {counts} rows, expected [2, 2, 1]"
