"""After the import of a source that hides pg_proc from its clients, DDL, NOTIFY and advisory locks fail for good.

Trigger: the source has REVOKE SELECT ON pg_proc FROM PUBLIC, which hides the code of its routines.
Expected: the check refuses that, the import omits it, or the statements work as for an ordinary role of the source.
Former cause: StagingDatabase.prepareRestore keeps the dump's ACL entries for pg_catalog, and the agent reads pg_proc
  with the client's rights. A GRANT on pg_shadow or on a file function is imported in the same way.
"""

import psycopg2
import pytest

from support.cluster import PASSWORD
from support.imports import Source, run_import

STATEMENTS = ["SELECT pg_advisory_xact_lock(1)", "NOTIFY sales", "SELECT setval('sales_id_seq', 10)", "TRUNCATE sales",
              "ALTER TABLE sales ALTER seat SET DEFAULT 1"]


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_catalog_revoke_breaks_cluster(cluster):
    with Source(cluster) as source:
        source.execute(f"""CREATE ROLE shop LOGIN PASSWORD '{PASSWORD}';
            CREATE TABLE sales (id serial PRIMARY KEY, seat int); ALTER TABLE sales OWNER TO shop""")
        source.execute("REVOKE SELECT ON pg_proc FROM PUBLIC")
        for statement in STATEMENTS:
            source.execute(statement, user="shop")
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            assert "cannot be replicated:" in output, f"the import failed: {output.splitlines()[-1]}"
            return
        errors = {}
        for statement in STATEMENTS:
            try:
                cluster.execute(statement, user="shop")
            except psycopg2.Error as error:
                errors[statement] = error.diag.message_primary
        assert not errors, f"the import exited with 0; failed statements: {errors}"
