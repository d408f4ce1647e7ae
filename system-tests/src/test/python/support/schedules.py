"""Runs the interleaved statements of several sessions, on a cluster or on one PostgreSQL server."""

import concurrent.futures
import contextlib
from typing import NamedTuple

from support.sql import execute, retry_transaction, try_execute
from support.waiting import CONDITION_TIMEOUT_SECONDS, wait_until

IS_WAITING_SQL = "SELECT FROM pg_stat_activity WHERE pid = %s AND wait_event_type = 'Lock'"
POLL_INTERVAL_SECONDS = 0.02


class Outcome(NamedTuple):
    step: str
    has_waited: bool
    result: list | int | None
    sqlstate: str | None


class Session:
    def __init__(self, connection):
        self.connection = connection
        [(self.process_id,)] = retry_transaction(connection, "SELECT pg_backend_pid()")
        self.statement = concurrent.futures.Future()
        self.statement.set_result(None)


def run_schedule(connect, steps):
    """Returns the Outcome of each of `steps`, which have the form "SESSION: SQL".

    A step starts once the previous one has ended or waits for a lock.
    """
    started_steps = []
    with concurrent.futures.ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        def open_connection():
            return stack.enter_context(contextlib.closing(connect()))

        observer = open_connection()
        sessions = {name: Session(open_connection()) for name in dict.fromkeys(step.partition(": ")[0] for step in steps)}
        stack.callback(lambda: [session.connection.cancel() for session in sessions.values() if not session.statement.done()])
        for step in steps:
            name, _, sql = step.partition(": ")
            session = sessions[name]
            session.statement.result(CONDITION_TIMEOUT_SECONDS)
            statement = session.statement = executor.submit(try_execute, session.connection, sql)
            if not wait_until(lambda: not concurrent.futures.wait([statement], POLL_INTERVAL_SECONDS).not_done
                              or execute(observer, IS_WAITING_SQL, [session.process_id]), CONDITION_TIMEOUT_SECONDS, 0):
                raise TimeoutError(f"the step {step!r} has neither ended nor waited for a lock")
            started_steps.append((step, not statement.done(), statement))
        return [Outcome(step, has_waited, *statement.result(CONDITION_TIMEOUT_SECONDS))
                for step, has_waited, statement in started_steps]
