"""An import keeps the column order of an inheritance child, and says that it cannot read custom settings.

Triggers: a parent has got a column after its inheritance child was created; or a user who is no superuser imports a source
whose postgresql.conf has a custom setting.

Former causes: pg_dump creates the child with INHERITS, so a positional INSERT stored the price as the seat. Custom settings are
found only in pg_file_settings, and the check had no line for a user who cannot read that view.
"""

import psycopg2
import pytest

from support.cluster import Cluster
from support.imports import Source, run_import

CREATE_PARENT = "CREATE TABLE items (id int)"
CREATE_CHILD = "CREATE TABLE tickets (seat int) INHERITS (items)"
ADD_COLUMN = "ALTER TABLE items ADD price int"
INSERT_TICKET = "INSERT INTO tickets VALUES (1, 7, 100) RETURNING seat, price"
HIERARCHY = """
    CREATE DOMAIN label AS text COLLATE "POSIX"; CREATE TABLE items (dropped int, id serial);
    CREATE TABLE tickets (seat smallint NOT NULL DEFAULT 5, double_seat bigint GENERATED ALWAYS AS (2 * seat) STORED,
        note label) INHERITS (items);
    CREATE TABLE boxes (size numeric DEFAULT 1.5, PRIMARY KEY (seat, size)) INHERITS (tickets);
    ALTER TABLE items ADD price int DEFAULT 100, ADD paid_at date, DROP dropped;
    ALTER TABLE tickets ADD CHECK (seat < price), ADD row_name text;
    CREATE VIEW prices AS SELECT seat, price FROM boxes;
    INSERT INTO tickets (note) VALUES ('a'); INSERT INTO boxes (seat, row_name) VALUES (7, 'b')"""
STATEMENTS = [
    "INSERT INTO boxes VALUES (DEFAULT, 8, DEFAULT, 'c', DEFAULT, 120) RETURNING *",
    "TABLE boxes ORDER BY id", "TABLE tickets ORDER BY id", "TABLE items ORDER BY id", "TABLE prices ORDER BY seat",
    "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'boxes'::regclass ORDER BY conname",
    "ALTER TABLE items DROP paid_at; DROP DOMAIN label CASCADE", "TABLE boxes ORDER BY id"]
READ_SETTING = "SELECT current_setting('app.fee_percent', true)"


def compare_import(statements, query, user="postgres"):
    """Asserts that `query` has the source's result in the cluster, unless the import fails or mentions custom settings."""
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster, {"app.fee_percent": "12"}) as source:
        source.execute("CREATE ROLE reader LOGIN IN ROLE pg_read_all_data; " + "; ".join(statements))
        expected = source.execute(query)
        source.uri = source.uri.replace("postgres@", f"{user}@")
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            raise RuntimeError(output)
        assert cluster.retry_transaction(query) == expected or (user != "postgres" and "custom setting" in output), (
            f"the cluster has another result than {expected}: {output}")


def test_child_keeps_column_order():
    compare_import([CREATE_PARENT, CREATE_CHILD, ADD_COLUMN], INSERT_TICKET)


def test_reordered_columns_keep_their_definitions():
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute(HIERARCHY)
        exit_code, output = run_import(cluster, source)
        assert exit_code == 0, output
        for sql in STATEMENTS:
            assert cluster.retry_transaction(sql) == source.execute(sql), sql
        with pytest.raises(psycopg2.errors.CheckViolation):
            cluster.retry_transaction("INSERT INTO boxes (seat, price) VALUES (200, 100)")


def test_lost_setting_is_listed():
    compare_import([CREATE_PARENT], READ_SETTING, user="reader")


def test_control_with_superuser_and_earlier_column():
    compare_import([CREATE_PARENT, ADD_COLUMN, CREATE_CHILD], f"{INSERT_TICKET}, ({READ_SETTING})")
