"""No client can dump a database that has a table with FORCE ROW LEVEL SECURITY.

Trigger: one table with a tenant policy and FORCE ROW LEVEL SECURITY. DDL and `import --check` accept it.
Expected: some client can dump every row, as a superuser or a BYPASSRLS role can on one server.
Former cause: the owner is created without BYPASSRLS, source-roles.sql removes it, and no client is a superuser.
"""

import contextlib
import subprocess

import psycopg2
import pytest

from support.cluster import PASSWORD
from support.imports import get_program_path


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_forced_row_security_prevents_dump(cluster):
    cluster.execute("""CREATE TABLE sales (id int PRIMARY KEY, venue text); INSERT INTO sales VALUES (1, 'arena');
        CREATE POLICY own_venue ON sales USING (venue = current_setting('shop.venue', true));
        ALTER TABLE sales ENABLE ROW LEVEL SECURITY""")
    cluster.execute("ALTER TABLE sales FORCE ROW LEVEL SECURITY")
    users = ["lazyrep"]
    with contextlib.suppress(psycopg2.Error):
        cluster.execute(f"CREATE ROLE exporter LOGIN BYPASSRLS PASSWORD '{PASSWORD}';"
                        " GRANT SELECT ON sales TO exporter")
        users.append("exporter")
    outcomes = []
    for user in users:
        for options in ([], ["--enable-row-security"]):
            connection_string = psycopg2.extensions.make_dsn(**cluster.get_connection_options(user=user))
            dump = subprocess.run([get_program_path("pg_dump"), *options, connection_string], text=True,
                                  capture_output=True, timeout=60)
            if dump.returncode == 0 and "1\tarena" in dump.stdout:
                return
            outcomes.append(f"{user} {options}: exit code {dump.returncode} {dump.stderr.splitlines()[:1]}")
    pytest.fail(f"no dump has the row: {outcomes}")
