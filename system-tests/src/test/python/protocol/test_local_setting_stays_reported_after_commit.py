"""After a commit with a temporary table, the driver keeps a SET LOCAL encoding, and garbles text.

Trigger: no fault. A transaction runs SET LOCAL client_encoding = LATIN1, fills a temporary staging table and inserts
  its rows into an ordinary table. TimeZone and the other reported parameters behave alike.
Expected: COMMIT sends ParameterStatus with the session's own value, as on PostgreSQL.
Former cause: TransactionFinisher.keepLocalState completes the run while the transaction is open. The restored values
  are in the Completion that follows the local commit, and Certification.onDone drops its reportedParameters.
"""

import psycopg
import pytest

NAME = "Zo\N{LATIN SMALL LETTER E WITH ACUTE}"


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_local_setting_stays_reported_after_commit(shared_cluster):
    shared_cluster.execute("CREATE TABLE fans (name text); CREATE TABLE staging (name text)")
    connection = psycopg.connect(**shared_cluster.get_connection_options())
    connection.execute("SET LOCAL client_encoding = LATIN1")
    connection.execute("CREATE TEMPORARY TABLE new_fans (name text) ON COMMIT DROP")
    table = "new_fans"
    connection.execute(f"INSERT INTO {table} VALUES (%s)", [NAME])
    connection.execute(f"INSERT INTO fans SELECT name FROM {table}")
    connection.commit()
    name, encoding = connection.execute("SELECT name, current_setting('client_encoding') FROM fans").fetchone()
    reported_encoding = connection.info.parameter_status("client_encoding")
    assert name == NAME and encoding == reported_encoding, (
        f"name={name!a}, expected {NAME!a}; encoding={encoding} reported_encoding={reported_encoding}")
