#!/usr/bin/python3
"""At snapshot isolation, NOWAIT locks a row that a transaction on another replica holds.

Trigger: the holder has written the row before its table was homed, or has locked it in a procedure.
  In the control, both transactions start on one replica.
Expected: 55P03.
Actual: the statement succeeds. Certification later aborts one of the two transactions.
Cause: a plain write homes no table, and CALL has no analysis that could tell HomeRouting of its locks.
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
    errors = []
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.execute(f"""CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1);
            CREATE PROCEDURE lock_seats() LANGUAGE sql AS '{LOCK_QUERY}'""")
        for holder_sql, locker_sql in (("CALL lock_seats()",) * 2, ("UPDATE seats SET id = 1", LOCK_QUERY)):
            with begin_on_replica(cluster, 1) as holder:
                execute(holder, holder_sql)
                replica = int(execute(holder, "SHOW lazyrep.last_replica")[0][0].removeprefix("replica-"))
                with begin_on_replica(cluster, replica if is_control else 3 - replica) as locker:
                    errors.append(try_execute(locker, locker_sql)[1])
                    execute(locker, "ROLLBACK")
                execute(holder, "ROLLBACK")
    return errors == ["55P03"] * 2, f"SQLSTATEs after a procedure and a plain write: {errors}"


run_reproducer(reproduce)
