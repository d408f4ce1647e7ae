#!/usr/bin/python3
"""After an import, the source's owner lacks the objects and default privileges of pg_database_owner.

Class: other. Promises: O23, O24.
Trigger: role `app` owns the source database. pg_database_owner owns a table, and gets SELECT on new tables by default.
Cause: the implicit membership passes to the cluster's owner, and copy-owner-privileges.sql copies only policies and grants.
Control: the source names `app` instead of pg_database_owner.
"""

from adoption_support import DATABASE, Source, run_import
from harness import PASSWORD, Cluster, run_reproducer

CREATE_TABLE = "CREATE TABLE refunds (seat int)"
QUERY = "SELECT has_table_privilege('app', 'sales', 'SELECT'), has_table_privilege('app', 'refunds', 'SELECT')"


def reproduce(launcher, port, is_control):
    role = "app" if is_control else "pg_database_owner"
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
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
    return actual == expected, f"app may read the owned table and the new one: source={expected}, cluster={actual}"


run_reproducer(reproduce)
