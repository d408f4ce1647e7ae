#!/usr/bin/python3
"""Waiters for an advisory lock use all connections, so that its holder cannot release it.

Class: hang. Promises: S1 and S12.
Trigger: with postgres.max_connections = 20, 30 sessions wait in a routine that sets statement_timeout.
Expected: pg_advisory_unlock and all waiters succeed.
Actual: pg_advisory_unlock and 10 waiters get 57P03.
Cause: LockCallHandler.awaitLock does not suspend a batch whose execution limit a function has changed.
Control: the routine has no SET clause.
"""

import collections
import concurrent.futures
import time

from guards_support import find_error
from harness import Cluster, execute, run_reproducer


def get_outcome(connection, sql):
    error = find_error(connection, sql)
    return error[:5] if error else "success"


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1, settings={"postgres.max_connections": 20}) as cluster:
        set_clause = "" if is_control else "SET statement_timeout = '60s'"
        cluster.execute(f"CREATE FUNCTION acquire_lock() RETURNS void LANGUAGE plpgsql {set_clause} "
                        "AS 'BEGIN PERFORM pg_advisory_xact_lock(1); END'")
        holder = cluster.connect()
        execute(holder, "SELECT pg_advisory_lock(1)")
        waiters = [cluster.connect() for _ in range(30)]
        with concurrent.futures.ThreadPoolExecutor(len(waiters)) as executor:
            results = executor.map(lambda waiter: get_outcome(waiter, "SELECT acquire_lock()"), waiters)
            try:
                time.sleep(3)
                outcome = get_outcome(holder, "SELECT pg_advisory_unlock(1)")
            finally:
                holder.close()
        return outcome == "success", f"pg_advisory_unlock: {outcome}; waiters: {dict(collections.Counter(results))}"


run_reproducer(reproduce)
