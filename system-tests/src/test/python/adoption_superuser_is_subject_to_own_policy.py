#!/usr/bin/python3
"""A superuser's view of its own table silently skips rows after an import.

Class: wrong answer.
Trigger: the table belongs to the source's superuser, and has FORCE ROW LEVEL SECURITY.
Expected: the source's result, also for a role with BYPASSRLS, and for a superuser with the name of the cluster's owner.
Actual: the view counts 1 of 2 rows. The check lists only that the role loses SUPERUSER.
Cause: the role keeps its privilege on the table, but no longer bypasses the policy.
Control: row security is enabled, but not forced.
"""

from adoption_support import Source, run_import
from harness import Cluster, run_reproducer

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


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute(SCHEMA)
        if not is_control:
            source.execute("ALTER TABLE orders FORCE ROW LEVEL SECURITY")
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            return False, f"import exited with {exit_code}: {output}"
        [(row_count,)] = cluster.execute("TABLE order_count")
        if row_count != 2:
            return False, f"the imported view counts {row_count} of 2 rows"
        rows = cluster.execute("SELECT (TABLE audit_count), count_orders()")
        if rows != [(2, 2)]:
            return False, f"the view and the routine of auditor count {rows} rows, expected [(2, 2)]"
        counts = [cluster.execute(QUERY.format(role))[0][0] for role in ("auditor", "lazyrep", "clerk")]
        return counts == [2, 2, 1], f"auditor, lazyrep and clerk count {counts} rows, expected [2, 2, 1]"


run_reproducer(reproduce)
