"""Debezium creates its publication and slot, takes a snapshot under load, streams, and resumes after failures.

Maven fetches the libraries of debezium/pom.xml.
"""

import contextlib
import json
import pathlib
import subprocess

import pytest

from support.change_stream import wait_until_inactive
from support.cluster import PASSWORD
from support.nodes import kill_nodes, start_nodes
from support.sql import StatementLoop
from support.waiting import wait_for_result

PROJECT_DIRECTORY = pathlib.Path(__file__).with_name("debezium")
SCHEMA = """CREATE TYPE state AS ENUM ('held', 'sold');
    CREATE TABLE seats (id bigserial PRIMARY KEY, state state, price numeric(9, 2), tags text[]);
    INSERT INTO seats (state, price, tags) VALUES ('held', 1.5, '{a,b}'); ALTER ROLE lazyrep REPLICATION"""


class Debezium:
    def __init__(self, cluster):
        self.cluster, self.directory = cluster, pathlib.Path(cluster.work_directory)
        subprocess.run(["mvn", "-B", "-q", f"--file={PROJECT_DIRECTORY}/pom.xml", f"-Dmdep.outputFile={self.directory}/classpath",
                        "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath"], check=True)

    @contextlib.contextmanager
    def run_connector(self):
        settings = {
            "name": "engine", "connector.class": "io.debezium.connector.postgresql.PostgresConnector",
            "offset.storage.file.filename": self.directory / "offsets", "offset.flush.interval.ms": 0,
            "topic.prefix": "tickets", "converter.schemas.enable": "false", "tombstones.on.delete": "false",
            "decimal.handling.mode": "string", "skipped.operations": "none", "retriable.restart.connector.wait.ms": 500,
            "slot.retry.delay.ms": 1000, "slot.max.retries": 90, "status.update.interval.ms": 500,
            "database.hostname": "127.0.0.1", "database.port": self.cluster.port, "database.user": "lazyrep",
            "database.password": PASSWORD, "database.dbname": "lazyrep", "database.sslmode": "disable",
            "plugin.name": "pgoutput", "snapshot.isolation.mode": "repeatable_read", "schema.exclude.list": "lazyrep_internal",
            "database.initial.statements": "SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0"}
        with open(self.directory / "events", "a") as events, open(self.directory / "debezium.log", "a") as log:
            process = subprocess.Popen(
                ["java", "-XX:TieredStopAtLevel=1", "-Xmx512m", "-cp", (self.directory / "classpath").read_text(),
                 PROJECT_DIRECTORY / "PrintChanges.java", *(f"{key}={value}" for key, value in settings.items())],
                stdout=events, stderr=log)
        try:
            yield
        except BaseException:
            print((self.directory / "debezium.log").read_text()[-6000:])
            raise
        finally:
            process.kill()
            process.wait()

    def read_events(self):
        return [json.loads(line) for line in (self.directory / "events").read_text().split("\n")[:-1]]

    def wait_for_seats(self):
        """Returns once the events give the cluster's ids and states."""
        def replay_events():
            states_by_id = {}
            for event in self.read_events():
                if event["op"] == "t":
                    states_by_id.clear()
                elif event["op"] == "d":
                    states_by_id.pop(event["before"]["id"], None)
                else:
                    states_by_id[event["after"]["id"]] = event["after"]["state"]
            return states_by_id

        expected = dict(self.cluster.retry_transaction("SELECT id, state FROM seats"))
        wait_for_result(lambda: replay_events() == expected, "the events of all seats")


@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_debezium(cluster):
    cluster.retry_transaction(SCHEMA)
    debezium = Debezium(cluster)
    load = StatementLoop(cluster.connect(), "INSERT INTO seats (state) VALUES ('held')", pause_seconds=0.01)
    with debezium.run_connector():
        wait_for_result(lambda: any(event["op"] == "c" for event in debezium.read_events()), "a streamed event")
        load.stop()
        debezium.wait_for_seats()
        events = debezium.read_events()
        assert (events[0]["op"], events[0]["after"]) == ("r", {"id": 1, "state": "held", "price": "1.50", "tags": ["a", "b"]})
        assert len({event["after"]["id"] for event in events}) == len(events), "the snapshot overlaps the stream"

        kill_nodes(cluster, "dispatcher-1")
        start_nodes(cluster, "dispatcher-1")
        cluster.retry_transaction("ALTER TABLE seats ADD fan text; UPDATE seats SET state = 'sold', fan = 'Ada' WHERE id = 1")
        cluster.retry_transaction("DELETE FROM seats WHERE id = 2")
        debezium.wait_for_seats()
        assert [event["after"]["fan"] for event in debezium.read_events() if event["op"] == "u"][0] == "Ada"

    wait_until_inactive(cluster, "debezium")
    cluster.retry_transaction("TRUNCATE seats; INSERT INTO seats (state) SELECT 'sold' FROM generate_series(1, 20000)")
    with debezium.run_connector():
        debezium.wait_for_seats()
