"""Dynamic SQL gets 22P05 for a character that the client never receives.

Trigger: a LATIN1 session's routine formats a euro sign into a statement.
Expected: the routine succeeds, as on one server.
Actual: 22P05.
Cause: the trace of dynamic SQL is a notice with the statement's text, which the server converts to client_encoding.
"""

import psycopg2.errors
import pytest

from support.known_issues import known_issue


@known_issue("the routine got 22P05")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_dynamic_sql_exceeds_client_encoding(cluster):
    try:
        cluster.retry_transaction("DO $$BEGIN EXECUTE format('SELECT %L', chr(8364)); END$$",
                                  client_encoding="LATIN1")
    except psycopg2.errors.UntranslatableCharacter:
        pytest.fail("the routine got 22P05")
