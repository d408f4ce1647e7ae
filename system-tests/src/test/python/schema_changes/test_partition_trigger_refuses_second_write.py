"""A trigger that attaches a partition of another table makes a transaction's second INSERT fail with 0A000.

Trigger: a table has an enum array column, and its trigger creates the partitions of an audit table on demand. One
  transaction inserts two rows with two statements.
Former cause: the check assumed that any ALTER or DROP changes the fields of each written table with text images, and
  then refuses every later row of that table.
"""

import psycopg2.errors
import pytest

from support.sql import execute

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


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_partition_trigger_refuses_second_write(shared_cluster):
    connection = shared_cluster.connect()
    execute(connection, SCHEMA.format(element_type="label"))
    try:
        execute(connection, "BEGIN")
        execute(connection, "INSERT INTO tenants VALUES (1, '{new}')")
        execute(connection, "INSERT INTO tenants VALUES (2, '{new}')")
        execute(connection, "COMMIT")
    except psycopg2.errors.FeatureNotSupported as error:
        pytest.fail(f"two plain insertions were refused: {error.diag.message_primary}")
