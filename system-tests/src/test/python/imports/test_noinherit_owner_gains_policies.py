"""An import gives a NOINHERIT database owner of PostgreSQL 15 no policy or privilege of pg_database_owner.

Trigger: the source's owner is NOINHERIT.
Expected: that role gets the same results in the source and in the cluster.
Former cause: copy-owner-privileges.sql did not check whether the role inherited from pg_database_owner in the source.
"""

import pytest

from support.cluster import PASSWORD
from support.imports import Source, run_import

QUERY = """SELECT (SELECT count(*) FROM sales), has_column_privilege('sales', 'seat', 'UPDATE'),
    has_sequence_privilege('numbers', 'USAGE'), has_schema_privilege('private', 'USAGE')"""


@pytest.mark.cluster(replicas=1, dispatchers=1, settings={"postgres.shared_buffers_mb": 64})
def test_noinherit_owner_gains_policies(cluster):
    with Source(cluster) as source:
        source.execute(f"""CREATE ROLE app LOGIN PASSWORD '{PASSWORD}' NOINHERIT;
            ALTER DATABASE tickets OWNER TO app;
            CREATE TABLE sales (seat int PRIMARY KEY); INSERT INTO sales SELECT generate_series(1, 10);
            GRANT SELECT ON sales TO app; ALTER TABLE sales ENABLE ROW LEVEL SECURITY;
            CREATE POLICY all_rows ON sales USING (true);
            CREATE POLICY owner_rows ON sales AS RESTRICTIVE TO pg_database_owner USING (seat = 1);
            GRANT UPDATE (seat) ON sales TO pg_database_owner WITH GRANT OPTION;
            CREATE SEQUENCE numbers; GRANT ALL ON SEQUENCE numbers TO pg_database_owner;
            CREATE SCHEMA private; GRANT ALL ON SCHEMA private TO pg_database_owner;
            CREATE DOMAIN price AS int; GRANT ALL ON DOMAIN price TO pg_database_owner;
            CREATE PROCEDURE get_one(OUT result int) LANGUAGE sql AS 'SELECT 1';
            GRANT ALL ON PROCEDURE get_one TO pg_database_owner""")
        expected_rows = source.execute(QUERY, user="app")
        exit_code, output = run_import(cluster, source)
        print(output)
        if exit_code != 0:
            raise RuntimeError(f"import exited with {exit_code}")
        rows = cluster.retry_transaction(QUERY, user="app")
        assert rows == expected_rows, f"source={expected_rows}, cluster={rows}"
