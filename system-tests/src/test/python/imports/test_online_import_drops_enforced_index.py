"""A cutover refuses a unique index that has become enforced but invalid while the import followed the source.

Trigger: during an online import, a CREATE UNIQUE INDEX CONCURRENTLY in the source is cancelled in its last phase, here by
statement_timeout. The index is invalid, but rejects duplicates.

Former cause: only the first check looked for such indexes, and pg_dump omits them. The cluster lacked the index, and accepted a
second sale of a seat.
"""

import contextlib

from support.cluster import Cluster
from support.imports import ImportProcess, Source, run_import
from support.sql import execute, try_execute

SELL_AGAIN = "INSERT INTO sales VALUES (2, 1)"


def create_invalid_index(source):
    with contextlib.closing(source.connect()) as reader, contextlib.closing(source.connect()) as migration:
        execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        execute(migration, "SET statement_timeout = 1000")
        sqlstates = [try_execute(migration, sql)[1]
                     for sql in ("CREATE UNIQUE INDEX CONCURRENTLY one_sale ON sales (seat)", SELL_AGAIN)]
    if sqlstates != ["57014", "23505"]:
        raise RuntimeError(f"expected an enforced invalid index in the source, got {sqlstates}")


@contextlib.contextmanager
def start_cluster_and_source():
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY, seat int); INSERT INTO sales VALUES (1, 1)")
        yield cluster, source


def test_cutover_waits_until_index_is_dropped():
    with start_cluster_and_source() as (cluster, source):
        with ImportProcess(cluster, source, "--online", "--cutover-timeout=30") as importer:
            importer.wait_until_following()
            create_invalid_index(source)
            exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=30")
            assert exit_code == 1 and "public.one_sale is enforced but invalid" in output, output
            source.execute("DROP INDEX one_sale")
            exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=30")
            assert (exit_code, importer.wait_for_exit()) == (0, 0), output


def test_control_with_index_before_import():
    with start_cluster_and_source() as (cluster, source):
        create_invalid_index(source)
        exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=30")
        assert exit_code == 1 and "is enforced but invalid" in output, output
