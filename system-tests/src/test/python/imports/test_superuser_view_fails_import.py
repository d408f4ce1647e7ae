"""`import --check` accepts a materialized view of the superuser, and the import fails after the whole copy.

Trigger: the role postgres owns a materialized view over a table of the application's role. There is no fault.
Expected: the import succeeds, or `--check` names the view.
Former cause: source-roles.sql removes SUPERUSER without granting what the role's objects need.
  StagingDatabase.checkSchema restores a schema-only dump, which has no REFRESH. A plain view or SECURITY DEFINER
  function of that role is imported without a finding, and then gets 42501 or is filtered by row security.
"""

import pytest

from support.imports import Source, run_import

SCHEMA = """
CREATE ROLE app;
CREATE TABLE sales AS SELECT generate_series(1, 10) AS id;
ALTER TABLE sales OWNER TO app;
CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM sales"""


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_superuser_view_fails_import(cluster):
    with Source(cluster) as source:
        source.execute(f"{SCHEMA}; ALTER MATERIALIZED VIEW totals OWNER TO postgres")
        source.execute("""CREATE ROLE auditor IN ROLE pg_read_all_data; CREATE VIEW audit AS TABLE sales;
            ALTER VIEW audit OWNER TO auditor""")
        exit_code, output = run_import(cluster, source, "--check")
        if "auditor of view public.audit has no privilege" not in output or "(1 findings)" not in output:
            pytest.fail(f"--check exited with {exit_code}, expected a refusal of only the view audit: {output}")
        source.execute("DROP VIEW audit")
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            pytest.fail(f"the import exited with {exit_code}: {output.split('lazyrep: ')[-1]}")
        rows = cluster.execute("TABLE totals")
        assert rows == [(10,)], f"the imported view has the rows {rows}"
