"""`import --check` passes a `regclass` value of a dropped table, for which the import then fails.

Cause: the check restores only the schema, and reads no rows.
"""

import pytest

from support.imports import Source, run_import
from support.known_issues import known_issue

SCHEMA = "CREATE TABLE seats (id int); CREATE TABLE audit (relation regclass); INSERT INTO audit VALUES ('seats')"

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1)


def compare_exit_codes(cluster, sql):
    with Source(cluster) as source:
        source.execute(sql)
        exit_codes = [run_import(cluster, source, *options)[0] for options in (["--check"], [])]
    assert exit_codes[0] == exit_codes[1], f"exit codes of the check and the import: {exit_codes}"


@known_issue(r"exit codes of the check and the import: \[0, 1]")
def test_check_predicts_import(cluster):
    compare_exit_codes(cluster, f"{SCHEMA}; DROP TABLE seats")


def test_control_with_existing_table(cluster):
    compare_exit_codes(cluster, SCHEMA)
