"""After an import, the source's owner lacks the objects and default privileges of pg_database_owner.

Trigger: role `app` owns the source database. pg_database_owner owns a table, and gets SELECT on new tables by default.
Cause: the implicit membership passes to the cluster's owner, and copy-owner-privileges.sql copies only policies and
  grants.
"""

import pytest

from support.cluster import PASSWORD
from support.imports import DATABASE, Source, run_import
from support.known_issues import known_issue

CREATE_TABLE = "CREATE TABLE refunds (seat int)"
QUERY = "SELECT has_table_privilege('app', 'sales', 'SELECT'), has_table_privilege('app', 'refunds', 'SELECT')"


@known_issue(r"app may read the owned table and the new one: source=\(True, True\), cluster=\(False, False\)")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_database_owner_loses_ownership(cluster):
    role = "pg_database_owner"
    with Source(cluster) as source:
        source.execute(f"""CREATE ROLE app; ALTER DATABASE {DATABASE} OWNER TO app;
            CREATE ROLE migrator LOGIN PASSWORD '{PASSWORD}'; GRANT CREATE ON SCHEMA public TO migrator;
            CREATE TABLE sales (seat int PRIMARY KEY); ALTER TABLE sales OWNER TO {role};
            ALTER DEFAULT PRIVILEGES FOR ROLE migrator GRANT SELECT ON TABLES TO {role}""")
        exit_code, output = run_import(cluster, source)
        print(output)
        if exit_code != 0:
            raise RuntimeError(f"import exited with {exit_code}")
        source.execute(CREATE_TABLE, user="migrator")
        cluster.retry_transaction(CREATE_TABLE, user="migrator")
        [expected], [actual] = source.execute(QUERY), cluster.retry_transaction(QUERY)
    assert actual == expected, f"app may read the owned table and the new one: source={expected}, cluster={actual}"
