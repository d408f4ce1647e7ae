#!/usr/bin/python3
"""`import --check` accepts a materialized view of the superuser, and the import fails after the whole copy.

Class: other broken promise. Promises: O23, O24.
Trigger: the role postgres owns a materialized view over a table of the application's role. There is no fault.
  In the control, the application's role owns the view.
Expected: the import succeeds, or `--check` names the view.
Actual: `--check` prints "Everything else can be replicated". The import loads every row, builds every index and
  then fails with "permission denied".
Cause: source-roles.sql removes SUPERUSER without granting what the role's objects need. StagingDatabase.checkSchema
  restores a schema-only dump, which has no REFRESH. A plain view or SECURITY DEFINER function of that role is
  imported without a finding, and then gets 42501 or is filtered by row security.
"""

from adoption_support import Source, run_import
from harness import Cluster, run_reproducer

SCHEMA = """
CREATE ROLE app;
CREATE TABLE sales AS SELECT generate_series(1, 10) AS id;
ALTER TABLE sales OWNER TO app;
CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM sales"""


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute(f"{SCHEMA}; ALTER MATERIALIZED VIEW totals OWNER TO {'app' if is_control else 'postgres'}")
        source.execute("""CREATE ROLE auditor IN ROLE pg_read_all_data; CREATE VIEW audit AS TABLE sales;
            ALTER VIEW audit OWNER TO auditor""")
        exit_code, output = run_import(cluster, source, "--check")
        if "auditor of view public.audit has no privilege" not in output or "(1 findings)" not in output:
            return False, f"--check exited with {exit_code}, expected a refusal of only the view audit: {output}"
        source.execute("DROP VIEW audit")
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            return False, f"the import exited with {exit_code}: {output.split('lazyrep: ')[-1]}"
        rows = cluster.execute("TABLE totals")
        return rows == [(10,)], f"the imported view has the rows {rows}"


run_reproducer(reproduce)
