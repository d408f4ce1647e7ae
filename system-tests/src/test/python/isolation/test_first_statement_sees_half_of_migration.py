"""The first statement of a transaction combines a migration's new definition with the old rows.

Trigger: at snapshot isolation, the statement has its snapshot, but gets its table lock only after a migration has added a column
  and filled it. A locked second table widens that interval here.
Expected: it returns the rows after the migration, and no error.
Former cause: PostgreSQL takes the snapshot before it waits for a lock, and nothing checked what had held that lock.
"""

import concurrent.futures
import contextlib

import pytest

from support.sql import execute, execute_all
from support.waiting import wait_for_result

QUERY = "SELECT seats.* FROM shows, seats WHERE random() >= 0"
LIST_WAITERS = "SELECT pid FROM pg_locks WHERE NOT granted"


@pytest.mark.cluster(dispatchers=1)
@pytest.mark.parametrize("sql", [QUERY, f"{QUERY} LIMIT 9", f"BEGIN; {QUERY} OFFSET 0"],
                         ids=["analyzed", "new", "new_in_block"])
@pytest.mark.parametrize("migration, expected", [
    ("ALTER TABLE seats ADD fee int; UPDATE seats SET fee = 2", [(1, 2)]),
    # The control keeps its snapshot, so it has not been repeated.
    ("ALTER TABLE fans ADD name text; CREATE INDEX ON seats (id); INSERT INTO seats VALUES (2)", [(1,)])],
    ids=["same_table", "other_table"])
def test_statement_sees_committed_state(shared_cluster, sql, migration, expected):
    shared_cluster.retry_transaction("""CREATE TABLE shows AS SELECT 1 AS id; CREATE TABLE seats AS SELECT 1 AS id;
        CREATE TABLE fans (id int)""")
    home = int(shared_cluster.get_status()["home"]["replica"].removeprefix("replica-"))
    with (concurrent.futures.ThreadPoolExecutor(1) as executor,
          contextlib.closing(shared_cluster.connect(replica=home)) as reader,
          contextlib.closing(shared_cluster.connect(replica=home)) as locker):
        for _ in range(20):
            execute(reader, QUERY)
        execute_all(locker, "BEGIN", "LOCK TABLE shows")
        result = executor.submit(execute, reader, sql)
        wait_for_result(lambda: shared_cluster.execute(LIST_WAITERS, replica=home), "the reader's lock wait")
        shared_cluster.execute(migration)
        shared_cluster.execute("SELECT random() FROM seats", replica=home)
        execute(locker, "ROLLBACK")
        assert result.result() == expected
