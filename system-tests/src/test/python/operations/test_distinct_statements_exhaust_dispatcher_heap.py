"""Many distinct reads of a wide table make a dispatcher exit with OutOfMemoryError.

Trigger: autocommit point reads of one table with 200 columns, each with another select list, as a report builder or a GraphQL
layer sends them. Other roles or search paths multiply the entries in the same way. No fault, 8 clients.

Effect: the dispatcher's live heap grows by about 90 bytes for each column of the table and each distinct statement, outside
the memory budget. It exits with code 3, and all of its sessions end. The bound is about 50,000 entries for each event loop:
490 MB for each loop at 100 columns, against the intended 16 MB. The documented dispatcher (4 cores, 4 GB, so 3 loops and a
heap of 2 GB) is exceeded from about 140 columns.

Cause: AnalysisCache weighs an entry by its key alone (Key.getWeight), but each ShapeProfile keeps its own decoded Analysis,
whose TableLayout has a Column and a String for every column of the table. StatementAnalyzer on the replica has the same
weigher, with 28 bytes for each column.
"""

import concurrent.futures
import contextlib
import itertools

import psycopg2

from support.cluster import Cluster
from support.known_issues import known_issue
from support.nodes import get_process_id, read_log
from support.sql import execute

COLUMN_COUNT = 200
CLIENT_COUNT = 8
STATEMENT_COUNT = 40_000


def run_reads(cluster, select_lists):
    """Returns the number of answered reads."""
    with contextlib.closing(cluster.connect()) as connection:
        for count, indexes in enumerate(select_lists):
            columns = ", ".join(f"attribute_{index}" for index in indexes)
            try:
                assert execute(connection, f"SELECT {columns} FROM fans WHERE id = {count % 100}") == [indexes]
            except psycopg2.Error:
                if connection.closed:
                    return count
    return len(select_lists)


def check_dispatcher_survives(distinct_count):
    with Cluster(dispatchers=1, java_options="-Xmx512m") as cluster:
        columns = ", ".join(f"attribute_{index} int DEFAULT {index}" for index in range(COLUMN_COUNT))
        cluster.execute(f"CREATE TABLE fans (id int PRIMARY KEY, {columns}); INSERT INTO fans SELECT generate_series(0, 99)")
        distinct_lists = list(itertools.islice(itertools.combinations(range(COLUMN_COUNT), 3), distinct_count))
        select_lists = list(itertools.islice(itertools.cycle(distinct_lists), STATEMENT_COUNT))
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
            answered_count = sum(executor.map(lambda index: run_reads(cluster, select_lists[index::CLIENT_COUNT]),
                                              range(CLIENT_COUNT)))
        assert answered_count == STATEMENT_COUNT and get_process_id(cluster, "dispatcher-1"), (
            f"dispatcher-1 ended after {answered_count} reads: {read_log(cluster, 'dispatcher-1')[-200:]}")


@known_issue(r"dispatcher-1 ended after \d+ reads")
def test_dispatcher_survives_distinct_statements():
    check_dispatcher_survives(STATEMENT_COUNT)


def test_control_with_few_distinct_statements():
    check_dispatcher_survives(1000)
