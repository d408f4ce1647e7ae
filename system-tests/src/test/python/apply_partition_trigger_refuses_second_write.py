#!/usr/bin/python3
"""A trigger that attaches a partition of another table makes a transaction's second INSERT fail with 0A000.

Class: other (a regression). Promise: S1. docs/sql.md refuses only a routine that changes a row of its own statement.
Trigger: a table has an enum array column, and its trigger creates the partitions of an audit table on demand.
One transaction inserts two rows with two statements.
Cause of the bug: the check assumed that any ALTER or DROP changes the fields of each
written table with text images, and then refuses every later row of that table.
Control: the column is a text array.
"""

import psycopg2.errors

from harness import Cluster, execute, run_reproducer

SCHEMA = """
    CREATE TYPE label AS ENUM ('new');
    CREATE TABLE tenants (id int PRIMARY KEY, labels {element_type}[]);
    CREATE TABLE audit (tenant_id int) PARTITION BY LIST (tenant_id);
    CREATE FUNCTION add_partition() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN
        EXECUTE format('CREATE TABLE audit_%s (LIKE audit)', NEW.id);
        EXECUTE format('ALTER TABLE audit ATTACH PARTITION audit_%1$s FOR VALUES IN (%1$s)', NEW.id);
        RETURN NULL;
    END $$;
    CREATE TRIGGER add_partition AFTER INSERT ON tenants FOR EACH ROW EXECUTE FUNCTION add_partition()
"""


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        connection = cluster.connect()
        execute(connection, SCHEMA.format(element_type="text" if is_control else "label"))
        try:
            execute(connection, "BEGIN")
            execute(connection, "INSERT INTO tenants VALUES (1, '{new}')")
            execute(connection, "INSERT INTO tenants VALUES (2, '{new}')")
            execute(connection, "COMMIT")
        except psycopg2.errors.FeatureNotSupported as error:
            return False, f"two plain insertions were refused: {error.diag.message_primary}"
    return True, "both rows were inserted"


run_reproducer(reproduce)
