"""Runs an online import and compares query results after its cutover."""

from adoption_support import ImportProcess, Source, run_import
from harness import Cluster

SEATS = """CREATE TABLE seats (id int PRIMARY KEY, fan text); INSERT INTO seats SELECT generate_series(1, 3);
    CREATE MATERIALIZED VIEW free_seats AS SELECT id FROM seats WHERE fan IS NULL;"""


def compare_after_cutover(launcher, port, schema_sql, change_sql, query):
    """Runs `change_sql` in the source while the import follows it. Returns (has_passed, summary)."""
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute(SEATS + schema_sql)
        with ImportProcess(cluster, source, "--online", "--cutover-timeout=30") as importer:
            importer.wait_until_following()
            source.execute(change_sql)
            exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=30")
            if exit_code != 0:
                return False, (f"the cutover exited with {exit_code}: {output}; the import's exit code is "
                               f"{importer.process.poll()}: {importer.read_output()[-400:]}")
            importer.wait_for_exit()
        expected, actual = source.execute(query), cluster.execute(query)
        return actual == expected, f"the source has {expected}, and the cluster {actual}"
