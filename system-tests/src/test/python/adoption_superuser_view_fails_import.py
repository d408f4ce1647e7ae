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
        exit_code, output = run_import(cluster, source, "--check")
        if exit_code != 0:
            if is_control or "cannot be replicated:" not in output:
                raise RuntimeError(f"import --check exited with {exit_code}: {output}")
            return True, f"--check refused the source: {output}"
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            return False, f"--check exited with 0, and the import with {exit_code}: {output.split('lazyrep: ')[-1]}"
        rows = cluster.execute("TABLE totals")
        return rows == [(10,)], f"the imported view has the rows {rows}"


run_reproducer(reproduce)
