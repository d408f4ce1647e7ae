#!/usr/bin/python3
"""DDL gets 40001 at every attempt if a generated index name avoids the name of a constraint without an index.

Class: other (a regression). Promise: S1.
Trigger: a check constraint is named orders_customer_key, and a new table orders has UNIQUE (customer).
Cause: PostgreSQL avoids the schema's constraint names too, and chooses orders_customer_key1.
check_generated_names in ddl-checks.sql looks for the previous name only in pg_class, and so
assumes that a concurrent transaction has it.
Control: the check constraint has another name.
"""

import psycopg2.errors

from harness import Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    constraint_name = "orders_customer_check" if is_control else "orders_customer_key"
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        cluster.execute(f"CREATE TABLE drafts (customer int CONSTRAINT {constraint_name} CHECK (customer > 0))")
        try:
            cluster.execute("CREATE TABLE orders (customer int UNIQUE)")
        except psycopg2.errors.SerializationFailure as error:
            if "generated name" not in str(error):
                raise
            return False, f"the only session got 40001: {error}"
    return True, "the table was created"


run_reproducer(reproduce)
