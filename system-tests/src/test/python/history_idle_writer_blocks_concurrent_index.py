#!/usr/bin/python3
"""CREATE INDEX CONCURRENTLY waits for an idle READ COMMITTED transaction that has written another table.

Class: hang. Promise: S1.
Trigger: the transaction's last statement is a plain INSERT through the extended protocol.
Probable cause: the agent adds RETURNING to an analyzed statement, so its open portal keeps a snapshot.
Control: the INSERT uses the simple protocol.
"""

import time

import psycopg
import psycopg2.errors

from harness import CONDITION_TIMEOUT_SECONDS, Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        cluster.execute("CREATE TABLE fans (id int); CREATE TABLE notes (id int)")
        writer = psycopg.connect(**cluster.get_connection_options(), autocommit=True, prepare_threshold=None)
        # The earlier transactions let the analysis of the statement finish.
        for _ in range(5):
            writer.execute("COMMIT")
            time.sleep(0.3)
            writer.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            writer.execute(f"INSERT INTO notes VALUES ({1 if is_control else '%s'})", None if is_control else [1])
        try:
            cluster.execute("CREATE INDEX CONCURRENTLY ON fans (id)", options=f"-cstatement_timeout={CONDITION_TIMEOUT_SECONDS}s")
        except psycopg2.errors.QueryCanceled:
            return False, f"the build did not end within {CONDITION_TIMEOUT_SECONDS} s"
    return True, "the build ended"


run_reproducer(reproduce)
