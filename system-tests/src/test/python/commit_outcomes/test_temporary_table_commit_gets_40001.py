"""A transaction on a temporary table gets 40001 at COMMIT, but has committed, and its session continues.

Trigger: the replica's responses to the dispatcher are delayed for 1.8 s during the COMMIT.
Expected: COMMIT succeeds, or the row is absent, or the session ends with 57P02.
Former cause: a transaction without a writeset commits on the replica by itself (TransactionFinisher.keepLocalState).
  BatchExecution.check (dispatcher/transaction) reports a replica that is silent for 1 s as an abort, and keeps the
  pinned session.
"""

import contextlib
import threading
import time

import psycopg2

from support.proxy import run_node_behind_proxies
from support.sql import execute


def test_temporary_table_commit_gets_40001(cluster):
    table = "staging"
    with run_node_behind_proxies(cluster, "dispatcher-1", "replica") as proxies:
        cluster.execute("CREATE TABLE permanent (id int)")
        connection = cluster.connect()
        execute(connection, "CREATE TEMP TABLE staging (id int)")
        execute(connection, f"BEGIN; INSERT INTO {table} VALUES (1)")
        time.sleep(0.2)
        proxies.response_gate.clear()
        threading.Timer(1.8, proxies.resume_traffic).start()
        sqlstate, rows = None, None
        try:
            execute(connection, "COMMIT")
        except psycopg2.Error as error:
            sqlstate = error.pgcode
        time.sleep(2)
        with contextlib.suppress(psycopg2.Error):
            rows = execute(connection, f"SELECT id FROM {table}")
    assert sqlstate in (None, "08007") or not rows, f"COMMIT got {sqlstate}, and the session then read {rows}"
