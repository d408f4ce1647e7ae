"""A subscriber that needs over 60 s for one transaction is dropped as silent, and never gets past it.

Trigger: a PostgreSQL subscriber needs more than 60 s to apply one transaction, here 100,000 rows at about 1 ms each.

Effect: the dispatcher ends the stream after 60 s with "terminating the stream due to replication timeout", although the
subscriber reads and applies all the time. The subscriber rolls the transaction back and starts it again, forever. It gets no
later commit either. With one PostgreSQL server as the publisher, the same subscriber finishes.

Cause: an apply worker that always has further input sends feedback only in reply to a keepalive message.
StreamRelay.sendKeepalive omits that message unless the connection is writable at that instant, and inside a transaction it is
tried only every 10 s. The connection of a slow consumer is almost never writable, because the replica refills it at once.
StreamRelay.onTick then counts the consumer as silent. PostgreSQL queues its keepalive behind the pending data.
"""

from support.change_stream import publish_all_tables, subscribe
from support.cluster import Cluster
from support.imports import Source
from support.known_issues import known_issue
from support.waiting import wait_until

TABLE = "CREATE TABLE tickets (id int PRIMARY KEY, note text)"
# It stands for the indexes, triggers or slow disk of a subscriber.
DELAY = """
    CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN IF NEW.id % 100 = 0 THEN PERFORM pg_catalog.pg_sleep(0.1); END IF; RETURN NEW; END $$;
    CREATE TRIGGER delay_row BEFORE INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION delay_row();
    ALTER TABLE tickets ENABLE ALWAYS TRIGGER delay_row"""
ROW_COUNT = 100_000
INSERTION = f"INSERT INTO tickets SELECT i, repeat(md5(i::text), 25) FROM generate_series(1, {ROW_COUNT}) i"
TIMEOUT_SECONDS = 200


def read_errors(subscriber):
    with open(f"{subscriber.directory}/server.log") as log:
        return [line.strip() for line in log if "ERROR" in line or "FATAL" in line]


def check_subscriber(subscriber):
    def has_all_rows():
        return subscriber.execute("SELECT count(*) FROM tickets") == [(ROW_COUNT,)]

    wait_until(lambda: has_all_rows() or read_errors(subscriber), TIMEOUT_SECONDS, 1)
    assert (read_errors(subscriber), has_all_rows()) == ([], True), f"the subscriber has failed: {read_errors(subscriber)}"


@known_issue("the subscriber has failed: .*(closed the connection|replication timeout)",
             race="a keepalive is sent if the connection is writable at that instant")
def test_slow_subscriber_applies_long_transaction():
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster) as subscriber:
        publish_all_tables(cluster, TABLE)
        subscriber.execute(f"{TABLE}; {DELAY}")
        subscribe(subscriber, cluster, options="copy_data = false")
        cluster.retry_transaction(INSERTION)
        check_subscriber(subscriber)


def test_control_with_postgres_as_publisher():
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster) as subscriber, \
            Source(cluster, name="publisher") as publisher:
        publisher.execute(f"{TABLE}; CREATE PUBLICATION changes FOR ALL TABLES")
        subscriber.execute(f"{TABLE}; {DELAY}")
        subscriber.execute(f"CREATE SUBSCRIPTION subscriber CONNECTION '{publisher.uri}' PUBLICATION changes"
                           " WITH (copy_data = false)")
        publisher.execute(INSERTION)
        check_subscriber(subscriber)
