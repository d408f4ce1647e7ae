"""A connected, current Debezium loses its slot after a quiet day.

Trigger: Debezium is connected and has emitted every change, and then the published tables get no commit for
dispatcher.slot_retention_ms. That is 24 hours by default, such as a quiet weekend, and 15 s here.

Effect: the slot is invalidated as "more than 15 s behind", and the stream ends with 55000. Debezium never emits a later
change, and all tables must be copied again. With one PostgreSQL server the slot stays valid.

Cause: the offset of a Debezium event has the end of the previous transaction, so it confirms a transaction only when a later
one follows. StreamRelay.getResumeVersion then stays before the last transaction, and SlotTable.expireSlots measures the lag
as the age of that version, even if the log has no later one and the certifiers still have it.
"""

import time

from support.cluster import Cluster
from support.debezium import Debezium
from support.known_issues import known_issue
from support.waiting import wait_until

RETENTION_SECONDS = 15


def check_stream_after_pause(debezium_settings):
    with Cluster(replicas=1, dispatchers=1, settings={"dispatcher.slot_retention_ms": 1000 * RETENTION_SECONDS}) as cluster:
        cluster.retry_transaction("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1);"
                                  " ALTER ROLE lazyrep REPLICATION")
        debezium = Debezium(cluster, cluster, {"status.update.interval.ms": 500} | debezium_settings)
        with debezium.run_connector():
            debezium.wait_for_row(1)
            cluster.execute("INSERT INTO orders VALUES (2)")
            debezium.wait_for_row(2)

            time.sleep(2 * RETENTION_SECONDS)
            cluster.execute("INSERT INTO orders VALUES (3)")

            has_event = wait_until(lambda: any(event.get("after") == {"id": 3} for event in debezium.read_events()), 15)
            assert (cluster.execute("SELECT wal_status FROM pg_replication_slots"), has_event) == ([("reserved",)], True), \
                cluster.get_status()["problems"]


@known_issue(r"\['Replication slot debezium is invalid")
def test_slot_survives_pause():
    check_stream_after_pause({})


def test_control_with_commit_events():
    """The event at the end of each transaction lets Debezium confirm it."""
    check_stream_after_pause({"provide.transaction.metadata": "true"})
