"""Debezium cannot restart inside a large transaction.

Trigger: a large transaction (over 1 MB) commits while other clients commit too. Debezium is restarted while it emits that
transaction's rows.

Effect: Debezium refuses to start, at each attempt: "The connector is trying to read change stream starting at ..., but this
is no longer available on the server". The slot is valid and the log is complete, but the operator must take a new snapshot.
With one PostgreSQL server it resumes.

Cause: the changes of a large transaction have the LSNs of its parts (StreamWriter.useLsnsOf), which precede the commits of
other transactions that Debezium has confirmed. SlotCalls.formatSlot reports the confirmed position as restart_lsn, so that
exceeds the LSN in Debezium's offset. PostgreSQL's restart_lsn precedes every change that the slot can still send.
"""

import re

from support.change_stream import wait_until_inactive
from support.cluster import Cluster
from support.debezium import Debezium
from support.imports import Source
from support.known_issues import known_issue
from support.sql import StatementLoop
from support.waiting import wait_for_result, wait_until

SCHEMA = """CREATE TABLE orders (id bigserial PRIMARY KEY); INSERT INTO orders VALUES (0);
    CREATE TABLE seats (id int PRIMARY KEY, note text)"""
ROW_COUNT = 100_000
EMITTED_ROW_COUNT = 2000


def check_restart(cluster, publisher):
    publisher.execute(SCHEMA)
    debezium = Debezium(cluster, publisher, {"status.update.interval.ms": 200, "max.batch.size": 200, "max.queue.size": 400})
    events_path = debezium.directory / "events"
    with debezium.run_connector():
        debezium.wait_for_row(0)
        load = StatementLoop(publisher.connect(), "INSERT INTO orders DEFAULT VALUES", pause_seconds=0.005)
        wait_for_result(lambda: len(debezium.read_events()) > 10, "the events of the other client")
        publisher.execute(f"INSERT INTO seats SELECT i, repeat('x', 100) FROM generate_series(1, {ROW_COUNT}) i")
        load.stop()
        assert wait_until(lambda: events_path.read_text().count('"table":"seats"') > EMITTED_ROW_COUNT, 60, 0.02)
    assert events_path.read_text().count('"table":"seats"') < ROW_COUNT, "the restart is not inside the transaction"
    wait_until_inactive(publisher, "debezium")

    with debezium.run_connector() as process:
        def has_last_row():
            return f'"after":{{"id":{ROW_COUNT},"note"' in events_path.read_text()

        wait_until(lambda: has_last_row() or process.poll() is not None, 120, 1)
        assert has_last_row(), re.findall("The connector is trying.*", (debezium.directory / "debezium.log").read_text())[:1]


@known_issue(r"\[.The connector is trying", race="Debezium must have confirmed a later commit before it stops")
def test_debezium_resumes_inside_large_transaction():
    with Cluster(replicas=1, dispatchers=1) as cluster:
        cluster.retry_transaction("ALTER ROLE lazyrep REPLICATION")
        check_restart(cluster, cluster)


def test_control_with_postgres_as_publisher():
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster) as publisher:
        check_restart(cluster, publisher)
