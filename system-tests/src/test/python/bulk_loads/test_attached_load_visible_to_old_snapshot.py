"""A transaction at snapshot isolation sees rows that were committed after its snapshot.

Trigger: while a report is open, a job runs TRUNCATE and a load above 1 MB on a staging table and updates a total, all
  in one transaction. It then adds the usual CHECK constraint, and attaches the table as a partition. No fault.
Expected: the report's second query returns the same as its first, as on one PostgreSQL server, or gets 40001.
Former cause: BulkInserter applies a large transaction's rows with COPY FREEZE after a TRUNCATE, so every snapshot sees
  them. It relies on RewriteHistory.isSnapshotValid, which looks tables up by the root name that they had at the
  rewrite. ATTACH PARTITION, INHERIT and RENAME change that name. (Without other DDL in between, the catalog's stale
  file node makes Applier.recordRewrites record the new name by accident.)
"""

import contextlib

import pytest

from support.sql import execute, try_execute

ROW_COUNT = 30000
REPORT_QUERY = "SELECT (SELECT count(*) FROM sales), (SELECT sale_count FROM totals)"


@pytest.mark.cluster(dispatchers=1)
def test_attached_load_visible_to_old_snapshot(shared_cluster):
    shared_cluster.execute("""
        CREATE TABLE sales (day int, id int) PARTITION BY LIST (day);
        CREATE TABLE sales_1 PARTITION OF sales FOR VALUES IN (1);
        CREATE TABLE staging (LIKE sales);
        CREATE TABLE totals (id int PRIMARY KEY, sale_count bigint);
        INSERT INTO sales VALUES (1, 1);
        INSERT INTO totals VALUES (1, 1)""")
    with contextlib.closing(shared_cluster.connect()) as reader:
        execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        first_rows = execute(reader, REPORT_QUERY)
        shared_cluster.execute(f"""
            TRUNCATE staging;
            INSERT INTO staging SELECT 2, generate_series(1, {ROW_COUNT});
            UPDATE totals SET sale_count = sale_count + {ROW_COUNT}""")
        shared_cluster.execute("ALTER TABLE staging ADD CHECK (day = 2)")
        shared_cluster.execute("ALTER TABLE sales ATTACH PARTITION staging FOR VALUES IN (2)")
        for replica in (1, 2):
            shared_cluster.retry_transaction(REPORT_QUERY, replica=replica)
        second_rows, sql_state = try_execute(reader, REPORT_QUERY)
    assert second_rows == first_rows or sql_state == "40001", (
        f"one transaction read (row count, total) = {first_rows}, and then {second_rows or sql_state}")
