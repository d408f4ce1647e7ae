"""At snapshot isolation, a row lock in a nested view or an uncommitted routine ignores the locks at home.

Promise: FOR UPDATE waits, and NOWAIT gives 55P03, cluster-wide.
Trigger: a transaction has started on another replica than the holder of a row. It locks that row with a cursor on a
  view of a locking view, or with NOWAIT in a function that it has created.
Expected: both get 55P03, the first from its lock_timeout.
Actual: both return the row.
Cause: LockProbe finds a waiting clause only in the objects that a statement names, and only in committed ones.
"""

import contextlib

import pytest

from support.known_issues import known_issue
from support.sql import call_with_retry, execute, try_execute

FUNCTION_DEFINITION = "() RETURNS int LANGUAGE sql AS 'TABLE seats FOR UPDATE NOWAIT'"
SCHEMA = f"""
    CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1);
    CREATE VIEW inner_view AS TABLE seats FOR UPDATE; CREATE VIEW outer_view AS TABLE inner_view;
    CREATE FUNCTION lock_seat {FUNCTION_DEFINITION}"""


def returns_locked_row(cluster, statements):
    with contextlib.closing(cluster.connect_with_retry()) as holder, contextlib.closing(cluster.connect_with_retry()) as other:
        for connection, replica in ((holder, 1), (other, 2)):
            for sql in (f"SET lazyrep.replica = 'replica-{replica}'", "BEGIN", "TABLE seats", "RESET lazyrep.replica"):
                execute(connection, sql)
        execute(holder, "TABLE seats FOR UPDATE")
        execute(other, "SET LOCAL lock_timeout = 100")
        results = [try_execute(other, sql) for sql in statements]
        print(results)
        for connection in (holder, other):
            execute(connection, "ROLLBACK")
        return results[-1] == ([(1,)], None)


@known_issue(r"cases that returned the locked row: \[('view'|'routine'|'view', 'routine')\]")
@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_indirect_row_lock_stays_away_from_home(cluster):
    cases = {
        "view": ["DECLARE locker CURSOR FOR TABLE outer_view", "FETCH locker"],
        "routine": [f"CREATE FUNCTION take_seat {FUNCTION_DEFINITION}", "SELECT take_seat()"],
    }
    cluster.retry_transaction(SCHEMA)
    names = [name for name, statements in cases.items() if call_with_retry(lambda: returns_locked_row(cluster, statements))]
    assert not names, f"cases that returned the locked row: {names}"
