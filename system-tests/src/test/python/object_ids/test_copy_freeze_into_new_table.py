"""COPY FREEZE gets 55000 for a table that its transaction has created.

Trigger: CREATE TABLE AS has filled the table, or it is a partition that a foreign key references.
Former cause: the server remembers a new table by its first object id. After the renumbering, only a table that
  TRUNCATE could empty without harm was marked as new again.
"""

import io

import psycopg2
import pytest

from support.replicas import check_replicas
from support.sql import execute_all

# The label is too long and too random to stay in the table's own file.
CREATE_FILLED_TABLE_SQL = """CREATE TABLE seats AS
    SELECT 1 AS id, string_agg(md5(number::text), '') AS label FROM generate_series(1, 1000) number"""

pytestmark = pytest.mark.cluster(dispatchers=1)


def copy_frozen_row(connection, table_name):
    connection.cursor().copy_expert(f"COPY {table_name} FROM STDIN (FREEZE)", io.StringIO("2\tcopied\n"))


def test_copy_freeze_after_create_table_as(shared_cluster):
    connection = shared_cluster.connect()
    execute_all(connection, "BEGIN", CREATE_FILLED_TABLE_SQL)
    copy_frozen_row(connection, "seats")
    execute_all(connection, "UPDATE seats SET label = label || '.'", "COMMIT")
    check_replicas(shared_cluster, "SELECT id, length(label) FROM seats ORDER BY id", [(1, 32001), (2, 7)])


def test_copy_freeze_into_referenced_partition(shared_cluster):
    connection = shared_cluster.connect()
    execute_all(connection,
                "CREATE TABLE seats (id int PRIMARY KEY, label text) PARTITION BY LIST (id)",
                "CREATE TABLE orders (seat_id int REFERENCES seats)",
                "BEGIN", "CREATE TABLE front_seats PARTITION OF seats FOR VALUES IN (2)")
    copy_frozen_row(connection, "front_seats")
    execute_all(connection, "INSERT INTO orders VALUES (2)", "SAVEPOINT deletion")
    with pytest.raises(psycopg2.errors.ForeignKeyViolation):
        execute_all(connection, "DELETE FROM front_seats")
    execute_all(connection, "ROLLBACK TO deletion", "COMMIT")
    check_replicas(shared_cluster, "SELECT label FROM seats JOIN orders ON seat_id = id", [("copied",)])


def test_copy_freeze_fails_in_a_later_subtransaction(shared_cluster):
    connection = shared_cluster.connect()
    execute_all(connection, "BEGIN", CREATE_FILLED_TABLE_SQL, "SAVEPOINT load")
    with pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState):
        copy_frozen_row(connection, "seats")
    execute_all(connection, "ROLLBACK TO load", "COMMIT")
    check_replicas(shared_cluster, "SELECT id, length(label) FROM seats", [(1, 32000)])
