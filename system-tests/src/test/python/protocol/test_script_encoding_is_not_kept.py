"""Two kinds of script that change `client_encoding` do not behave as on one server.

Trigger: (1) a routine changes the encoding, and a later statement of the message is not ASCII. It stores doubly encoded text.
(2) The new encoding lacks a character of a later statement, which gets 0A000.
Cause: ScriptEncoding converts each statement to the backend's current encoding, and knows of a change only by
the statement's words.
"""

import pytest

from support.known_issues import known_issue
from support.sql import find_error

SCHEMA = """CREATE TABLE notes (body text);
    CREATE FUNCTION use_latin1() RETURNS text LANGUAGE sql AS $$ SELECT set_config('client_encoding', 'LATIN1', false) $$"""

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1)


def check_stored_text(cluster, assignment, text):
    cluster.retry_transaction(SCHEMA)
    error = find_error(cluster.connect(client_encoding="UTF8"), f"{assignment}; INSERT INTO notes VALUES ('{text}')")
    assert error is None, f"the script failed with {error}"
    rows = cluster.execute("TABLE notes", client_encoding="UTF8")
    assert rows == [(text,)], f"the script stored {rows}"


@known_issue("the script stored")
def test_routine_changes_encoding(shared_cluster):
    check_stored_text(shared_cluster, "SELECT use_latin1()", "é")


@known_issue("the script failed with 0A000")
def test_new_encoding_lacks_character(shared_cluster):
    check_stored_text(shared_cluster, "SET client_encoding = 'LATIN1'", "€")


def test_control_statement_changes_encoding(shared_cluster):
    check_stored_text(shared_cluster, "SET client_encoding = 'LATIN1'", "é")
