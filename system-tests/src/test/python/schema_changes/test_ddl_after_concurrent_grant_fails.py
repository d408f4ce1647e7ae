"""At snapshot isolation, DDL gets 40001 if a GRANT or REINDEX of its table has committed since the snapshot.

One server commits it.

Cause: the capture reads the catalogs with the transaction's snapshot, so `check_relation_versions` refuses an outdated row.
"""

import pytest

from support.known_issues import known_issue
from support.sql import execute_all, try_execute_all

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1)


def find_migration_error(cluster, concurrent_sql):
    cluster.execute("CREATE TABLE seats (id int PRIMARY KEY); CREATE TABLE fans (id int PRIMARY KEY)")
    migrator = cluster.connect()
    execute_all(migrator, "BEGIN", "SELECT now()")
    cluster.execute(concurrent_sql)
    return try_execute_all(migrator, "ALTER TABLE seats ADD price int", "COMMIT")


@known_issue("the migration got 40001")
def test_migration_commits(shared_cluster):
    sqlstate = find_migration_error(shared_cluster, "GRANT SELECT ON seats TO PUBLIC")
    assert sqlstate is None, f"the migration got {sqlstate}"


def test_control_with_other_table(shared_cluster):
    assert find_migration_error(shared_cluster, "INSERT INTO fans VALUES (1)") is None
