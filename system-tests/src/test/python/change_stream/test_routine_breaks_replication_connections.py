"""Replication connections work whatever routines the database has.

Trigger: the database has a routine whose plans sessions cannot share, such as an IMMUTABLE one or one with dynamic SQL. Nobody
calls it. Each SQL statement on a new replication connection then got 42704, so no subscription could start or resume.
Cause: the privilege check of a replication login ran before the report of the session's defaults. The engine stored a session
variable for that query, and the dispatcher took it for a default setting, with which each backend then failed to start.
"""

import pytest

from support.change_stream import publish_all_tables, subscribe, wait_for_subscriber
from support.imports import Source
from support.nodes import kill_nodes, start_nodes
from support.waiting import wait_for_result

TABLE = "CREATE TABLE seats (id int PRIMARY KEY)"
# They cover each value of RoutineFacts.Sharing.
ROUTINES = {
    "control": "CREATE FUNCTION to_cents(amount int) RETURNS int VOLATILE LANGUAGE sql AS 'SELECT amount * 100'",
    "immutable": "CREATE FUNCTION to_cents(amount int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT amount * 100'",
    "dynamic": """CREATE FUNCTION clear_table(name text) RETURNS void LANGUAGE plpgsql AS
        $$ BEGIN EXECUTE format('DELETE FROM %I', name); END $$""",
    "ambiguous_type": """CREATE SCHEMA archive; CREATE TYPE archive.seats AS (id int);
        CREATE FUNCTION read_seat() RETURNS void LANGUAGE plpgsql AS $$ DECLARE seat seats; BEGIN END $$"""}


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_subscriber_starts_and_resumes_beside_routines(cluster):
    publish_all_tables(cluster, f"{TABLE}; INSERT INTO seats VALUES (1)")
    with Source(cluster, {"wal_retrieve_retry_interval": "100ms"}) as subscriber:
        subscriber.execute(TABLE)
        for index, routine in enumerate(ROUTINES.values()):
            if index > 0:
                subscriber.execute("DROP SUBSCRIPTION subscriber")
                subscriber.execute("TRUNCATE seats")
            cluster.retry_transaction(f"DROP FUNCTION IF EXISTS to_cents; {routine}")
            subscribe(subscriber, cluster)
            wait_for_subscriber(subscriber, cluster)
            assert subscriber.execute("TABLE seats") == [(1,)]

        kill_nodes(cluster, "dispatcher-1")
        start_nodes(cluster, "dispatcher-1")
        cluster.retry_transaction("INSERT INTO seats VALUES (2)")
        wait_for_result(lambda: subscriber.execute("SELECT FROM seats WHERE id = 2"), "the row after the dispatcher's restart")
