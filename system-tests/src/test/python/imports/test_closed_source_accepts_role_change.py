"""After the cutover, the source still commits a superuser's role commands.

Trigger: a superuser's migration runs CREATE ROLE in the closed source, in a READ WRITE transaction.
Expected: 25006.
Actual: it commits, and the cluster lacks the role. ALTER ROLE, nextval and lo_create are accepted too.
Cause: refuse-source-writes.sql uses an event trigger, which commands on shared objects do not fire.
"""

import psycopg2
import pytest

from support.imports import Source, run_import
from support.known_issues import known_issue


@known_issue("the closed source committed CREATE ROLE")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_closed_source_accepts_role_change(cluster):
    with Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY)")
        exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=30")
        if exit_code != 0:
            raise RuntimeError(f"--cutover exited with {exit_code}: {output}")
        statement = "CREATE ROLE auditor"
        try:
            source.execute(f"BEGIN READ WRITE; {statement}; COMMIT")
        except psycopg2.errors.ReadOnlySqlTransaction:
            return
        pytest.fail(f"the closed source committed {statement}")
