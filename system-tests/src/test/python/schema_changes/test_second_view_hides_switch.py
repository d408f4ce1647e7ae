"""A migration that copies a table and takes it out of a view must not lose a row, also if another new view names that table.

Trigger: at snapshot isolation, a migration copies seats_v1 into seats_v2, switches the view `seats` to seats_v2, and creates the
view `old_seats` over seats_v1. An insertion through `seats` commits between the copy and the switch.
Former cause: a table counted as still in the view if any new view named it, or named another member of its tree.
"""

import contextlib

import pytest

from support.sql import execute, execute_all, try_execute_all

TABLES = "CREATE TABLE seats_v1 (id int, layout int); CREATE TABLE seats_v2 (id int, layout int);"
PARTITIONS = """CREATE TABLE all_seats (id int, layout int) PARTITION BY LIST (layout);
    CREATE TABLE seats_v1 PARTITION OF all_seats FOR VALUES IN (1);
    CREATE TABLE seats_v2 PARTITION OF all_seats FOR VALUES IN (2);"""
VIEW = "CREATE VIEW seats AS TABLE seats_v1; INSERT INTO seats VALUES (1, 1)"


def check_switch(cluster, tables, *further_statements):
    cluster.retry_transaction(tables + VIEW)
    with contextlib.closing(cluster.connect()) as migrator, contextlib.closing(cluster.connect()) as application:
        execute_all(migrator, "BEGIN", "INSERT INTO seats_v2 SELECT id, 2 FROM seats_v1")
        execute(application, "INSERT INTO seats VALUES (2, 1)")
        sqlstate = try_execute_all(migrator, "CREATE OR REPLACE VIEW seats AS TABLE seats_v2", *further_statements, "COMMIT")
    assert sqlstate in (None, "40001")
    seat_ids = cluster.retry_transaction("SELECT id FROM seats ORDER BY id")
    assert seat_ids == [(1,), (2,)], f"ids in the view after two acknowledged insertions: {seat_ids}"


@pytest.mark.cluster(dispatchers=1)
def test_view_has_acknowledged_row(shared_cluster):
    check_switch(shared_cluster, TABLES, "CREATE VIEW old_seats AS TABLE seats_v1")


@pytest.mark.cluster(dispatchers=1)
def test_view_of_partition_has_acknowledged_row(shared_cluster):
    check_switch(shared_cluster, PARTITIONS)


@pytest.mark.cluster(dispatchers=1)
def test_control_without_second_view(shared_cluster):
    check_switch(shared_cluster, TABLES)
