"""At snapshot isolation, NOWAIT locks a row that a transaction on another replica holds.

Trigger: the holder has written the row before its table was homed.
Expected: 55P03.
Actual: the statement succeeds. Certification later aborts one of the two transactions.
Cause: a plain write homes no table.
"""

import contextlib

import pytest

from support.known_issues import known_issue
from support.sql import execute, try_execute

LOCK_QUERY = "SELECT id FROM seats FOR UPDATE NOWAIT"


def begin_on_replica(cluster, replica):
    connection = cluster.connect()
    for sql in (f"SET lazyrep.replica = 'replica-{replica}'", "BEGIN", "TABLE seats", "RESET lazyrep.replica"):
        execute(connection, sql)
    return contextlib.closing(connection)


@known_issue("SQLSTATE after a plain write: None")
@pytest.mark.cluster(dispatchers=1)
def test_nowait_misses_lock_on_other_replica(cluster):
    cluster.execute("CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
    with begin_on_replica(cluster, 1) as holder:
        execute(holder, "UPDATE seats SET id = 1")
        replica = int(execute(holder, "SHOW lazyrep.last_replica")[0][0].removeprefix("replica-"))
        with begin_on_replica(cluster, 3 - replica) as locker:
            _, error = try_execute(locker, LOCK_QUERY)
    assert error == "55P03", f"SQLSTATE after a plain write: {error}"
