#!/usr/bin/python3
"""Dynamic SQL gets 22P05 for a character that the client never receives.

Trigger: a LATIN1 session's routine formats a euro sign into a statement. The control uses UTF8.
Expected: the routine succeeds, as on one server.
Actual: 22P05.
Cause: the trace of dynamic SQL is a notice with the statement's text, which the server converts to client_encoding.
"""

import psycopg2.errors

from harness import Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        try:
            cluster.retry_transaction("DO $$BEGIN EXECUTE format('SELECT %L', chr(8364)); END$$",
                                      client_encoding="UTF8" if is_control else "LATIN1")
        except psycopg2.errors.UntranslatableCharacter:
            return False, "the routine got 22P05"
    return True, "the routine succeeded"


run_reproducer(reproduce)
