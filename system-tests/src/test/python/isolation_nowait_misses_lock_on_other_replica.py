#!/usr/bin/python3
"""At snapshot isolation, NOWAIT locks a row that a transaction on another replica holds.

Trigger: the holder has written the row before its table was homed.
  In the control, both transactions start on one replica.
Expected: 55P03.
Actual: the statement succeeds. Certification later aborts one of the two transactions.
Cause: a plain write homes no table.
"""

import contextlib

from harness import Cluster, execute, run_reproducer
from isolation_support import try_execute

LOCK_QUERY = "SELECT id FROM seats FOR UPDATE NOWAIT"


def begin_on_replica(cluster, replica):
    connection = cluster.connect()
    for sql in (f"SET lazyrep.replica = 'replica-{replica}'", "BEGIN", "TABLE seats", "RESET lazyrep.replica"):
        execute(connection, sql)
    return contextlib.closing(connection)


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.execute("CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
        with begin_on_replica(cluster, 1) as holder:
            execute(holder, "UPDATE seats SET id = 1")
            replica = int(execute(holder, "SHOW lazyrep.last_replica")[0][0].removeprefix("replica-"))
            with begin_on_replica(cluster, replica if is_control else 3 - replica) as locker:
                _, error = try_execute(locker, LOCK_QUERY)
    return error == "55P03", f"SQLSTATE after a plain write: {error}"


run_reproducer(reproduce)
