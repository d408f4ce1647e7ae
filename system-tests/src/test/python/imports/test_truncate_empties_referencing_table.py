"""An online import empties a partitioned table that the source has never truncated.

Trigger: while the import follows it, the source reloads a lookup table in one transaction: it drops the foreign key of
  the partitioned table sales, truncates and fills prices, and adds the same key again.
Expected: the cluster has every sale, or the DDL stops the import before the cutover.
Former cause: ChangeTranslator.TRUNCATED_PARENTS_QUERY adds each partitioned table that references a truncated one,
  without checking that pgoutput has listed its partitions. ImportState.Schema.requireUnchanged cannot see reverted DDL.
"""

import pytest

from support.imports import ImportProcess, Source, run_import

FOREIGN_KEY = "ALTER TABLE sales ADD CONSTRAINT sales_price FOREIGN KEY (price_id) REFERENCES prices"
SCHEMA = f"""
CREATE TABLE prices (id int PRIMARY KEY, cents int);
CREATE TABLE sales (id int PRIMARY KEY, price_id int) PARTITION BY RANGE (id);
CREATE TABLE sales_1 PARTITION OF sales FOR VALUES FROM (0) TO (10000);
INSERT INTO prices VALUES (1, 5000);
INSERT INTO sales SELECT generate_series(1, 1000), 1;
{FOREIGN_KEY}"""


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_truncate_empties_referencing_table(cluster):
    with Source(cluster) as source:
        source.execute(SCHEMA)
        with ImportProcess(cluster, source, "--online", "--cutover-timeout=30") as importer:
            importer.wait_until_following()
            source.execute(f"""ALTER TABLE sales DROP CONSTRAINT sales_price;
                TRUNCATE prices;
                INSERT INTO prices VALUES (1, 6000); {FOREIGN_KEY}""")
            exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=30")
            if exit_code != 0:
                assert not source.is_closed(), f"the cutover was refused: {output}"
                return
            import_exit_code = importer.wait_for_exit()
        sale_count = cluster.execute("SELECT count(*) FROM sales")[0][0]
        assert sale_count == 1000, (
            f"the cluster has {sale_count} of 1000 sales; "
            f"--cutover exited with 0 and --online with {import_exit_code}")
