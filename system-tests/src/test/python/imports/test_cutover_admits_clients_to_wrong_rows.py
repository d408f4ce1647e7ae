"""A cutover admits clients only if the generated values of the last rows equal the source's.

Trigger: a stored generated column depends on the time zone, here through `age()`. The first row with such a value is written
after the cutover's comparison of that table, and before the source is closed. A paused replica prolongs that interval.

Former causes: pgoutput omits generated columns, and the import computed them in UTC. While the source was closed, the cutover
compared only the inconclusive tables, so the difference was reported after the cluster had accepted writes.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support.cluster import Cluster
from support.imports import ImportProcess, Source, run_import
from support.nodes import get_process_id
from support.processes import pause_processes

SCHEMA = """CREATE TABLE passes (id int PRIMARY KEY, starts_at timestamptz, ends_at timestamptz,
    duration interval GENERATED ALWAYS AS (age(ends_at, starts_at)) STORED)"""
INSERT_PASS = "INSERT INTO passes VALUES (1, '2030-03-01 00:00', '2030-04-01 00:00')"
INSERT_IN_TOKYO = "SET timezone = 'Asia/Tokyo'; " + INSERT_PASS
READ_DURATION = "SELECT duration::text FROM passes"


def cut_over(is_write_late, insertion=INSERT_PASS):
    """Returns the exit code and the output of `--cutover`, and the rows of the source and the cluster."""
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster, {"timezone": "Europe/Berlin"}) as source:
        source.execute(SCHEMA)
        with ImportProcess(cluster, source, "--online", "--cutover-timeout=30") as importer, ThreadPoolExecutor() as pool:
            importer.wait_until_following()
            if not is_write_late:
                source.execute(insertion)
            # The cutover waits for this replica after its comparison, which replaces the duration of a large one.
            with pause_processes([get_process_id(cluster, "replica-1")]):
                cutover = pool.submit(run_import, cluster, source, "--cutover", "--cutover-timeout=30")
                importer.wait_for_output("Comparing the copy with the open source")
                time.sleep(5)
                if is_write_late:
                    source.execute(insertion)
            exit_code, output = cutover.result()
            if exit_code == 0:
                importer.wait_for_exit()
            return exit_code, output, source.execute(READ_DURATION), cluster.retry_transaction(READ_DURATION)


def test_successful_cutover_has_equal_rows():
    exit_code, output, source_rows, cluster_rows = cut_over(is_write_late=True)
    assert (exit_code, cluster_rows) == (0, source_rows), output


def test_value_from_another_time_zone_prevents_cutover():
    exit_code, output, source_rows, cluster_rows = cut_over(is_write_late=True, insertion=INSERT_IN_TOKYO)
    assert exit_code == 1 and "the copy differs from the source" in output, f"{cluster_rows} for {source_rows}: {output}"


def test_control_with_write_before_comparison():
    exit_code, output, source_rows, cluster_rows = cut_over(is_write_late=False)
    assert (exit_code, cluster_rows) == (0, source_rows), output
