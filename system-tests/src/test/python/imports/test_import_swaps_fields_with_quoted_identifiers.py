"""An import keeps the column order of an inheritance child if the source quotes all identifiers.

Trigger: the source's default is `quote_all_identifiers = on`, and a parent got a column after its child was created. An audit
table stores rows of the child.

Former cause: the source's order was looked up by the table's SQL name, which depends on that setting. Nothing compared the
orders afterwards, so the fields of the stored rows were swapped.
"""

from support.cluster import Cluster
from support.imports import Source, run_import

SCHEMA = """
    CREATE TABLE items (id int); CREATE TABLE seated (seat int) INHERITS (items); ALTER TABLE items ADD price int;
    INSERT INTO seated (id, seat, price) VALUES (1, 7, 120);
    CREATE TABLE audit (id int PRIMARY KEY, old_row seated); INSERT INTO audit SELECT 1, s FROM seated s"""
QUERY = "SELECT (old_row).seat, (old_row).price FROM audit"


def check_import(quote_all_identifiers):
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute(SCHEMA)
        source.execute(f"ALTER DATABASE tickets SET quote_all_identifiers = {quote_all_identifiers}")
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            raise RuntimeError(output)
        rows = cluster.retry_transaction(QUERY)
        assert rows == [(7, 120)], f"(seat, price) is (7, 120) in the source and {rows} in the cluster"


def test_import_keeps_fields():
    check_import("on")


def test_control_without_quoting():
    check_import("off")
