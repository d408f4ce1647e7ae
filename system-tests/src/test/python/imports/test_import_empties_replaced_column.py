"""An offline import never stores NULL in a column that a migration has replaced after its snapshot.

Trigger: between the import's snapshot and the dump, the source commits the usual migration without a rewrite: add a column,
copy the values, drop the old column, and give the new one its name.

Former cause: the dump and the comparison resolve the column's name in the current catalog, and read the rows of the snapshot,
which have no value for the new column. Only the name and the file of each table were checked.
"""

import contextlib

from support.cluster import Cluster
from support.imports import ImportProcess, Source
from support.sql import execute

MIGRATION = """ALTER TABLE sales ADD new_buyer varchar; UPDATE sales SET new_buyer = buyer;
    ALTER TABLE sales DROP buyer; ALTER TABLE sales RENAME new_buyer TO buyer"""


def check_import(statement):
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute("CREATE TABLE sales (seat int PRIMARY KEY, buyer text); INSERT INTO sales VALUES (1, 'A'), (2, 'B')")
        with contextlib.closing(source.connect()) as writer:
            execute(writer, f"BEGIN; {statement}")
            with ImportProcess(cluster, source) as importer:
                importer.wait_for_output("Checking the schema")
                execute(writer, "COMMIT")
                if importer.wait_for_exit() == 1 and statement == MIGRATION:
                    assert "public.sales: it was truncated, altered or replaced" in importer.read_output()
                    assert cluster.get_status()["committed_version"] == 0
                    return
                rows = cluster.retry_transaction("SELECT buyer FROM sales ORDER BY seat")
                assert rows == [("A",), ("B",)], f"the imported buyers are {rows}: {importer.read_output()}"


def test_import_keeps_values_or_fails():
    check_import(MIGRATION)


def test_control_without_migration():
    check_import("UPDATE sales SET buyer = buyer")
