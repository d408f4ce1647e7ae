"""After an import into PostgreSQL 15, the objects of a predefined role run with a superuser's privileges.

Trigger: in the source, a SECURITY DEFINER function belongs to pg_signal_backend, and a view to pg_read_all_data, which does
  not bypass row security. There is no fault.
Expected: the import refuses them, or they give the source's results.
Former cause: roles.sql makes the pg_* roles superusers before PostgreSQL 16, and assumes that they own nothing.
  pg_restore keeps the owners, and collect-refusals.sql does not check them.
"""

import pytest

from support.cluster import PASSWORD
from support.imports import Source, run_import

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


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_predefined_owner_becomes_superuser(cluster):
    with Source(cluster) as source:
        source.execute(f"""{SCHEMA};
            ALTER FUNCTION is_superuser OWNER TO pg_signal_backend;
            ALTER VIEW own_payments OWNER TO pg_read_all_data""")
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            if "cannot be replicated:" not in output:
                raise RuntimeError(f"import exited with {exit_code}: {output}")
            assert ("is_superuser() belongs to pg_signal_backend" in output
                    and "own_payments belongs to pg_read_all_data" in output), f"the import was refused: {output}"
            return
        [expected], [actual] = source.execute(QUERY, user="ann"), cluster.execute(QUERY, user="ann")
        assert actual == expected, f"(is_superuser, visible payers) is {actual} in the cluster, expected {expected}"
