"""DDL gets 40001 at every attempt if a generated index name avoids the name of a constraint without an index.

Trigger: a check constraint is named orders_customer_key, and a new table orders has UNIQUE (customer).
Former cause: PostgreSQL avoids the schema's constraint names too, and chooses orders_customer_key1.
  check_generated_names in ddl-checks.sql looks for the previous name only in pg_class, and so assumes that a concurrent
  transaction has it.
"""

import psycopg2.errors
import pytest


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_constraint_name_prevents_generated_name(shared_cluster):
    constraint_name = "orders_customer_key"
    shared_cluster.execute(f"CREATE TABLE drafts (customer int CONSTRAINT {constraint_name} CHECK (customer > 0))")
    try:
        shared_cluster.execute("CREATE TABLE orders (customer int UNIQUE)")
    except psycopg2.errors.SerializationFailure as error:
        if "generated name" not in str(error):
            raise
        pytest.fail(f"the only session got 40001: {error}")
