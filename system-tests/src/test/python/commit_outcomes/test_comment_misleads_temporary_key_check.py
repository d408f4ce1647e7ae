"""A comment in CREATE TEMP TABLE decides whether the table counts as ON COMMIT DELETE ROWS.

Trigger: a transaction creates two temporary tables with a foreign key, and writes a permanent table. The parent's statement
has a comment with the words of that clause.

Effect: valid SQL gets 0A000.

Cause: ddl-capture.sql matches a regular expression against the raw statement, including its comments and literals.
"""

import contextlib

import pytest

from support.known_issues import known_issue
from support.sql import try_execute_all


def commit_with_clause(cluster, clause):
    cluster.retry_transaction("CREATE TABLE orders (id int)")
    with contextlib.closing(cluster.connect()) as connection:
        return try_execute_all(connection, "BEGIN", f"CREATE TEMP TABLE parents (id int PRIMARY KEY) {clause}",
                               "CREATE TEMP TABLE children (id int REFERENCES parents)",
                               "INSERT INTO orders VALUES (1)", "COMMIT")


@known_issue("the commit got 0A000, expected None")
@pytest.mark.cluster(dispatchers=1)
def test_comment_has_no_effect(shared_cluster):
    sqlstate = commit_with_clause(shared_cluster, "/* on commit delete rows */")
    assert sqlstate is None, f"the commit got {sqlstate}, expected None"


@pytest.mark.cluster(dispatchers=1)
@pytest.mark.parametrize("clause, expected", [("", None), ("ON COMMIT /* x */ DELETE ROWS", "0A000")])
def test_control_without_those_words(shared_cluster, clause, expected):
    assert commit_with_clause(shared_cluster, clause) == expected
