"""An object has its final id from the end of the statement that creates it, on every replica.

Former cause: replicas renumbered new objects when they applied the commit.
"""

import io

import pytest

from support.replicas import execute_on_server
from support.sql import execute

pytestmark = pytest.mark.cluster(dispatchers=1)


def test_id_stored_by_creating_transaction_is_right(cluster):
    cluster.retry_transaction(
        "CREATE TABLE audit (relation_id oid, row_id int); CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql"
        " AS 'BEGIN INSERT INTO audit VALUES (TG_RELID, NEW.id); RETURN NULL; END'")
    connection = cluster.connect_with_retry()
    execute(connection, "BEGIN; CREATE TABLE seats (id int PRIMARY KEY);"
                        "CREATE TRIGGER log_row AFTER INSERT ON seats FOR EACH ROW EXECUTE FUNCTION log_row()")
    # FREEZE needs the server to know that the table is new.
    connection.cursor().copy_expert("COPY seats FROM STDIN (FREEZE)", io.StringIO("1\n"))
    execute(connection, "COMMIT")
    execute(connection, "INSERT INTO seats VALUES (2)")
    for replica in (1, 2):
        assert cluster.retry_transaction(
            "SELECT row_id FROM audit WHERE relation_id = 'seats'::regclass ORDER BY 1", replica=replica) == [(1,), (2,)]


def test_verify_reports_different_id(cluster):
    cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY CHECK (id > 0))")
    cluster.retry_transaction("REINDEX TABLE CONCURRENTLY seats", replica=1)
    cluster.run_command("verify", "--no-rebuild")
    execute_on_server(cluster, "replica-1", "SET TRANSACTION READ WRITE;"
                      "UPDATE pg_constraint SET oid = 12345678 WHERE conname = 'seats_id_check'; COMMIT")
    result = cluster.run_command("verify", "--no-rebuild", check=False)
    assert result.returncode == 1 and "object ids" in result.stdout, result.stdout


def test_start_restores_id_after_interrupted_reindex(cluster):
    cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY)")
    query = "SELECT 'seats_pkey'::regclass::oid, random()"
    index_id = cluster.retry_transaction(query, replica=1)[0][0]
    # This is the state after a crash between the server's REINDEX and the agent's renumbering.
    execute_on_server(cluster, "replica-1", "SET TRANSACTION READ WRITE; INSERT INTO lazyrep_internal.index_changes"
                      " VALUES ('1', 'lazyrep', 0, '', NULL, false, 'reindexing', 0);"
                      "SELECT lazyrep_internal.mark_index_ids(); COMMIT")
    execute_on_server(cluster, "replica-1", "REINDEX TABLE CONCURRENTLY public.seats", autocommit=True)
    assert cluster.retry_transaction(query, replica=1)[0][0] != index_id
    cluster.run_command("verify", "--no-rebuild")
    cluster.run_command("cluster", "stop-node", "replica-1")
    cluster.run_command("cluster", "up")
    cluster.wait_for_replica(1)
    assert cluster.retry_transaction(query, replica=1)[0][0] == index_id
