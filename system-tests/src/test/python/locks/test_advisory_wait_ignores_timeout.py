"""A wait for an advisory lock ignores a timeout that set_config or a routine has set.

Trigger: another session holds the lock. The waiter sets lock_timeout or statement_timeout with set_config(..., true),
  with SET LOCAL in a function, or with a function's SET clause.
Expected: 55P03 or 57014 after 200 ms, as on one server.
Former cause: LockLimits.create (dispatcher) reads the timeouts from SessionContext.getSetting, which knows only
  top-level SET statements and the settings of committed transactions. The lock call of agent-calls.sql
  (lazyrep_call_lock) does not pass the backend's current values, and its polling loop is no lock wait for PostgreSQL.
  LockCallHandler.awaitLock also aborts the first batch's attempt, and with it the backend's statement_timeout.
"""

import concurrent.futures
import contextlib

import pytest

from support.sql import execute, try_execute
from support.waiting import CONDITION_TIMEOUT_SECONDS

SCHEMA = """
    CREATE FUNCTION lock_with_clause() RETURNS void LANGUAGE plpgsql SET lock_timeout = '200ms'
        AS $$ BEGIN PERFORM pg_advisory_xact_lock(1); END $$;
    CREATE FUNCTION lock_with_set_local() RETURNS void LANGUAGE plpgsql
        AS $$ BEGIN SET LOCAL lock_timeout = '200ms'; PERFORM pg_advisory_xact_lock(1); END $$
"""
CASES = {
    "set_config of lock_timeout": [
        "BEGIN", "SELECT set_config('lock_timeout', '200ms', true)", "SELECT pg_advisory_xact_lock(1)"],
    "set_config of statement_timeout": [
        "BEGIN; SELECT set_config('statement_timeout', '200ms', true); SELECT pg_advisory_xact_lock(1)"],
    "SET clause": ["SELECT lock_with_clause()"],
    "SET LOCAL in a function": ["SELECT lock_with_set_local()"],
}


def run_statements(cluster, statements):
    with contextlib.closing(cluster.connect()) as connection:
        for sql in statements:
            try_execute(connection, sql)


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_advisory_wait_ignores_timeout(cluster):
    prefix = []
    cluster.execute(SCHEMA)
    with concurrent.futures.ThreadPoolExecutor() as executor, contextlib.closing(cluster.connect()) as holder:
        execute(holder, "SELECT pg_advisory_lock(1)")
        futures = {name: executor.submit(run_statements, cluster, prefix + statements)
                   for name, statements in CASES.items()}
        concurrent.futures.wait(futures.values(), timeout=CONDITION_TIMEOUT_SECONDS)
        waiting = [name for name, future in futures.items() if not future.done()]
    for future in futures.values():
        future.result()
    assert not waiting, f"still waiting {CONDITION_TIMEOUT_SECONDS} s after a timeout of 200 ms: {waiting}"
