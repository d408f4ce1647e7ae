#!/usr/bin/python3
"""An INSERT of several rows gets 2200H although setval has moved its identity sequence back.

Promise: setval affects all later transactions, and survives a rollback.
Trigger: 8 of 10 values are drawn, and a transaction calls setval(1) and rolls back. Another replica then inserts 5 rows.
  In the control, that transaction commits.
Expected: the ids 1 to 5.
The bug: 2200H, because a replica's storage followed the counter only if it was exhausted before the statement.
"""

from harness import Cluster, execute, run_reproducer
from isolation_support import try_execute


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        first, second = cluster.connect(replica=1), cluster.connect(replica=2)
        execute(first, "CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY (MAXVALUE 10), seat int)")
        execute(first, "INSERT INTO tickets (seat) SELECT generate_series(1, 8)")
        execute(first, f"BEGIN; SELECT setval('tickets_id_seq', 1, false); {'COMMIT' if is_control else 'ROLLBACK'}")
        rows, error = try_execute(second, "INSERT INTO tickets (seat) SELECT generate_series(1, 5) RETURNING id")
    return rows == [(1,), (2,), (3,), (4,), (5,)], f"SQLSTATE: {error}; ids: {rows}"


run_reproducer(reproduce)
