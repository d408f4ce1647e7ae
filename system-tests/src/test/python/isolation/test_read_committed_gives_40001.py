"""READ COMMITTED transactions get 40001 without any fault.

Trigger: a buyer inserts an order with RETURNING id, as every ORM does, and updates a counter row. (a) It waits for a
  holder of that row, which then runs TRUNCATE on another table, or becomes READ ONLY. (b) It holds the row, and a
  session with a temporary table or a WITH HOLD cursor updates the row. Django's QuerySet.iterator() declares such a
  cursor in autocommit mode.
Expected: the second writer waits, and both commit, as on one server.
Actual: the buyer gets 40001.
Cause: (a) such a holder cannot commit in place (HomeCommit), so it is rolled back and applied, and its waiter gets the
  lock on the old row version. (b) HomeRouting.findReplica returns no home for a pinned session, whose writeset is
  certified although a transaction at home holds the row lock.
"""

import collections
import concurrent.futures
import time

import psycopg2

from support.known_issues import known_issue
from support.sql import execute

INCREMENT = "UPDATE shows SET sold = sold + 1 WHERE id = 1"
BEGIN_ORDER = ["BEGIN", "INSERT INTO orders DEFAULT VALUES RETURNING id"]
HOLDER_STATEMENTS = {"TRUNCATE": "TRUNCATE staging", "READ ONLY": "SET TRANSACTION READ ONLY"}
PINNING_STATEMENTS = {"temporary table": "CREATE TEMPORARY TABLE scratch (id int)",
                      "WITH HOLD cursor": "DECLARE report CURSOR WITH HOLD FOR SELECT id FROM orders"}


def run_statements(connection, statements):
    """Returns 'ok', or the SQLSTATE of the first error."""
    try:
        for sql in statements:
            execute(connection, sql)
        return "ok"
    except psycopg2.Error as error:
        execute(connection, "ROLLBACK")
        return error.pgcode


@known_issue("errors in two rounds of each case: .*40001", race="the order of the sessions is not forced")
def test_read_committed_gives_40001(cluster):
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        cluster.execute("""CREATE TABLE shows (id int PRIMARY KEY, sold int); INSERT INTO shows VALUES (1, 0);
            CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE staging (id int PRIMARY KEY)""")
        cluster.execute("ALTER DATABASE lazyrep SET default_transaction_isolation = 'read committed'")
        buyer, holder = cluster.connect(1), cluster.connect(2)
        outcomes = collections.defaultdict(list)
        for name, sql in HOLDER_STATEMENTS.items():
            for _ in range(2):
                outcomes[name].append(run_statements(holder, ["BEGIN", INCREMENT]))
                waiter = executor.submit(run_statements, buyer, [*BEGIN_ORDER, INCREMENT, "COMMIT"])
                time.sleep(0.5)
                outcomes[name] += [run_statements(holder, [sql, "COMMIT"]),
                                   waiter.result(30)]
        for name, sql in PINNING_STATEMENTS.items():
            for replica in (1, 2):
                # The setting only selects the replica on which the session becomes pinned.
                job = cluster.connect(2)
                for statement in (f"SET lazyrep.replica = 'replica-{replica}'", sql,
                                  "RESET lazyrep.replica"):
                    execute(job, statement)
                outcomes[name].append(run_statements(buyer, [*BEGIN_ORDER, INCREMENT]))
                waiter = executor.submit(run_statements, job, [INCREMENT])
                time.sleep(0.5)
                outcomes[name] += [run_statements(buyer, ["COMMIT"]), waiter.result(30)]
                job.close()
        errors = {name: [code for code in codes if code != "ok"] for name, codes in outcomes.items()}
        assert not any(errors.values()), f"errors in two rounds of each case: {errors}"
