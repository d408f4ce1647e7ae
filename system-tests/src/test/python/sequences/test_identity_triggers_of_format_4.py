"""A replica whose server has the identity triggers of format 4 starts, and continues the sequence.

Trigger: the test gives a replica's server the objects of format 4 that have changed or gone, with the same
  signatures and dependencies. Their bodies fail, so that no later call is missed.
Expected: the agent replaces all of them at its start, and keeps the tables' triggers.
"""

import pytest

from support.replicas import execute_on_server
from support.sql import execute

CREATE_TABLES_SQL = """
    CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, seat int) PARTITION BY HASH (id);
    CREATE TABLE even_orders PARTITION OF orders FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE odd_orders PARTITION OF orders FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    INSERT INTO orders (seat) VALUES (1), (2)"""

INSTALL_FORMAT_4_SQL = """
    SET TRANSACTION READ WRITE;
    SET LOCAL session_replication_role = replica;
    SET LOCAL search_path = lazyrep_internal;
    ALTER FUNCTION lease_identity_values RENAME TO replace_identity;
    CREATE OR REPLACE FUNCTION replace_identity() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''format 4''; END';
    ALTER EXTENSION plpgsql DROP FUNCTION list_identity_columns;
    DROP FUNCTION list_identity_columns;
    CREATE FUNCTION list_identity_columns(table_id oid) RETURNS TABLE (sequence oid, column_name name, is_inherited boolean)
        LANGUAGE plpgsql AS 'BEGIN RAISE ''format 4''; END';
    CREATE FUNCTION refresh_storage(counter text, new_epoch bigint, value bigint, is_called boolean) RETURNS void
        LANGUAGE plpgsql AS 'BEGIN RAISE ''format 4''; END';
    CREATE FUNCTION resolve_identity(new_row anyelement, column_name text, sequence regclass, depth int) RETURNS anyelement
        LANGUAGE plpgsql AS 'BEGIN RAISE ''format 4''; END';
    CREATE UNLOGGED SEQUENCE identity_tickets;
    SELECT hide_objects();
    COMMIT"""

LIST_OLD_OBJECTS_SQL = """
    SELECT proname FROM pg_proc WHERE prosrc ~ 'RAISE .format 4' OR proname = 'replace_identity'
    UNION ALL SELECT relname FROM pg_class WHERE relname = 'identity_tickets'"""


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_identity_triggers_of_format_4_are_migrated(cluster):
    cluster.retry_transaction(CREATE_TABLES_SQL)
    assert cluster.retry_transaction("SELECT count(*) FROM orders") == [(2,)]
    execute_on_server(cluster, "replica-1", INSTALL_FORMAT_4_SQL)
    assert len(cluster.execute(LIST_OLD_OBJECTS_SQL)) == 5
    cluster.run_command("cluster", "stop-node", "replica-1")
    cluster.run_command("cluster", "start-node", "replica-1")
    cluster.wait_for_replica(1)
    connection = cluster.connect()
    assert execute(connection, LIST_OLD_OBJECTS_SQL) == []
    assert execute(connection, "INSERT INTO orders (seat) VALUES (3), (4) RETURNING id") == [(3,), (4,)]
    assert execute(connection, "UPDATE orders SET id = DEFAULT WHERE seat = 1 RETURNING id") == [(5,)]
    assert execute(connection, "SELECT nextval('orders_id_seq')") == [(6,)]
