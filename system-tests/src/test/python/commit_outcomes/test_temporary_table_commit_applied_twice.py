"""A replica applies a commit twice, and then has rows that no client wrote and no other replica has.

Trigger: a transaction writes a temporary table, and inserts into a table with a serial column and no primary key, such
  as an audit log. It commits while another session's DDL fails its trial on the same replica. Here that is CREATE TABLE
  ... (LIKE a temporary table), which gets the documented 0A000. Two sessions that race to create the same table cause
  it too, less often. No fault is needed.
Expected: each replica has each inserted row once.
Former cause: Applier.adoptCommit (engine/postgres/apply/Applier.java) commits the client's transaction, and then stores
  the sequence positions on the applier's connection without submitJob. They run inside the failed transaction of the
  trial, and get 25P02. ApplyCoordinator.applyAfterFailedCommit takes any ordinary error for a rollback, and applies the
  committed writeset again. applied_positions has no key that would refuse that.
"""

import collections
import contextlib
import threading
import time

import psycopg2

from support.cluster import Cluster
from support.sql import execute

LOAD_SECONDS = 40
WRITE_SQL = ("BEGIN; INSERT INTO staging VALUES (1); INSERT INTO audit_log (amount) SELECT amount FROM staging;"
             "DELETE FROM staging; COMMIT")
REFUSED_DDL = "CREATE TABLE archive (LIKE staging)"


def test_temporary_table_commit_applied_twice():
    with Cluster() as cluster:
        cluster.execute("CREATE TABLE audit_log (id bigserial, amount int); CREATE TABLE other (id int)")
        deadline = time.monotonic() + LOAD_SECONDS
        outcomes = collections.Counter()

        def repeat_statement(name, sql):
            connection = None
            while time.monotonic() < deadline:
                try:
                    if connection is None or connection.closed:
                        # Routing usually chooses this replica too.
                        connection = cluster.connect(replica=1)
                        execute(connection, "CREATE TEMP TABLE staging (amount int)")
                    execute(connection, sql)
                    outcomes[f"{name} succeeded"] += 1
                except psycopg2.Error as error:
                    outcomes[f"{name} {error.pgcode or 'disconnected'}"] += 1
                    with contextlib.suppress(psycopg2.Error):
                        execute(connection, "ROLLBACK")

        statements = [("write", WRITE_SQL)] * 3 + [("DDL", REFUSED_DDL)]
        threads = [threading.Thread(target=repeat_statement, args=statement) for statement in statements]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        counts = [cluster.retry_transaction("SELECT count(*), count(DISTINCT id) FROM audit_log", replica=replica)[0]
                  for replica in (1, 2)]
        exit_code = cluster.run_command("verify", "--no-rebuild", check=False).returncode
    if not outcomes["write succeeded"]:
        raise RuntimeError(f"no write succeeded: {outcomes}")
    assert exit_code == 0 and len({*counts[0], *counts[1]}) == 1, (
        f"(rows, distinct ids) by replica: {counts}; verify exited with {exit_code}; {dict(outcomes)}")
