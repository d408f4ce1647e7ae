#!/usr/bin/python3
"""After an import into PostgreSQL 15, the objects of a predefined role run with a superuser's privileges.

Class: security. Promises: X6 (no client is a superuser), O23, O24.
Trigger: in the source, a SECURITY DEFINER function belongs to pg_monitor, and a view to pg_read_all_data, which
  does not bypass row security. There is no fault. In the control, an ordinary role owns both.
Expected: the import refuses them, or they give the source's results.
Actual: the import lists nothing about them. The function runs as a superuser for every client, and the view shows
  the rows that the policy hides.
Cause: roles.sql makes the pg_* roles superusers before PostgreSQL 16, and assumes that they own nothing. pg_restore
  keeps the owners, and collect-refusals.sql does not check them.
"""

from adoption_support import Source, run_import
from harness import PASSWORD, Cluster, run_reproducer

SCHEMA = f"""
CREATE ROLE ann LOGIN PASSWORD '{PASSWORD}';
CREATE ROLE reporting;
CREATE TABLE payments (payer text);
INSERT INTO payments VALUES ('ann'), ('bob');
GRANT SELECT ON payments TO reporting;
ALTER TABLE payments ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON payments USING (payer = current_user);
CREATE VIEW own_payments AS SELECT payer FROM payments;
GRANT SELECT ON own_payments TO ann;
CREATE FUNCTION is_superuser() RETURNS boolean LANGUAGE sql SECURITY DEFINER
    AS 'SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname = current_user'"""
QUERY = "SELECT is_superuser(), ARRAY(SELECT payer FROM own_payments ORDER BY payer)"


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute(f"""{SCHEMA};
            ALTER FUNCTION is_superuser OWNER TO {"reporting" if is_control else "pg_monitor"};
            ALTER VIEW own_payments OWNER TO {"reporting" if is_control else "pg_read_all_data"}""")
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            if is_control or "cannot be replicated:" not in output:
                raise RuntimeError(f"import exited with {exit_code}: {output}")
            return ("is_superuser() belongs to pg_monitor" in output
                    and "own_payments belongs to pg_read_all_data" in output), f"the import was refused: {output}"
        [expected], [actual] = source.execute(QUERY, user="ann"), cluster.execute(QUERY, user="ann")
        return actual == expected, f"(is_superuser, visible payers) is {actual} in the cluster, expected {expected}"


run_reproducer(reproduce)
