"""A replay must not repeat a statement without the session-level advisory lock under which it first ran.

Promise: an advisory lock excludes all other holders in the cluster.
Trigger: a transaction takes an advisory lock, stores the sum of two balances, and unlocks. Another session takes the
  lock and commits the debit of a transfer. The transaction then updates a counter that has changed, and so moves.
Expected: the stored sum is 100, or the transaction gets 40001.
"""

import pytest

from support.sql import execute, try_execute

INCREMENT = "UPDATE counters SET value = value + 1 WHERE id = 1"


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_replay_runs_without_released_lock(cluster):
    report, transfer = cluster.connect(), cluster.connect()
    execute(report, """
        CREATE TABLE accounts (id int PRIMARY KEY, balance int);
        CREATE TABLE counters (id int PRIMARY KEY, value int);
        CREATE TABLE reports (total int);
        INSERT INTO accounts VALUES (1, 50), (2, 50);
        INSERT INTO counters VALUES (1, 0)""")
    execute(report, "BEGIN")
    execute(report, "SELECT pg_advisory_lock(7)")
    execute(report, "INSERT INTO reports SELECT sum(balance) FROM accounts")
    execute(report, "SELECT pg_advisory_unlock(7)")

    execute(transfer, "SELECT pg_advisory_lock(7)")
    execute(transfer, "UPDATE accounts SET balance = balance - 10 WHERE id = 1")
    execute(transfer, INCREMENT)
    # This read returns once the replica has applied the increment.
    execute(transfer, "TABLE counters")
    _, error = try_execute(report, f"SELECT FROM counters WHERE id = 1 FOR UPDATE; {INCREMENT}; COMMIT")
    execute(transfer, "UPDATE accounts SET balance = balance + 10 WHERE id = 2")
    execute(transfer, "SELECT pg_advisory_unlock(7)")
    totals = execute(transfer, "TABLE reports")
    assert (error, totals) in ((None, [(100,)]), ("40001", [])), f"SQLSTATE: {error}; stored sums: {totals}"
