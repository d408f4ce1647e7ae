"""A valid migration gets 0A000 at COMMIT if it rewrites a table whose old rows violate a NOT VALID check, and the database has a
checked domain.

Trigger: one transaction has a global schema change, such as CREATE TYPE, and a rewrite whose rows the log carries, such as
ADD COLUMN with a volatile default or ALTER COLUMN ... USING. A row of that table violates a NOT VALID check. An unrelated
domain has a CHECK.

Effect: each COMMIT fails with "repeating the schema change gives another schema". One PostgreSQL server commits.

Cause: the trial stores the violating row through lazyrep_internal.run_unchecked (apply.sql), which updates the pg_constraint
row of every domain check twice. describe_new_expressions (ddl-checks.sql) then takes those rows for new ones if the change is
not confined, so Applier.compareSchemas finds another hash than the origin's.
"""

import pytest

from support.cluster import Cluster
from support.known_issues import known_issue
from support.sql import find_error

SCHEMA = """
    DROP SCHEMA IF EXISTS sale CASCADE;
    CREATE SCHEMA sale;
    CREATE DOMAIN sale.email AS text {domain_check};
    CREATE TABLE sale.orders (id int PRIMARY KEY, amount int);
    INSERT INTO sale.orders VALUES (1, -5);
    ALTER TABLE sale.orders ADD CHECK (amount > 0) NOT VALID"""
MIGRATION = """
    CREATE TYPE sale.order_state AS ENUM ('open', 'paid');
    ALTER TABLE sale.orders ADD COLUMN token uuid DEFAULT gen_random_uuid()"""


@pytest.fixture(scope="module")
def running_cluster():
    with Cluster() as cluster:
        yield cluster


def check_migration(cluster, domain_check):
    cluster.retry_transaction(SCHEMA.format(domain_check=domain_check))
    error = find_error(cluster.connect(), MIGRATION)
    assert error is None, f"the migration got {error}"
    assert cluster.retry_transaction("SELECT count(token) FROM sale.orders") == [(1,)]


@known_issue("the migration got 0A000")
def test_migration_commits(running_cluster):
    check_migration(running_cluster, "CHECK (VALUE LIKE '%@%')")


def test_control_without_domain_check(running_cluster):
    check_migration(running_cluster, "")
