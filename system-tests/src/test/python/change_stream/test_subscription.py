"""An unmodified subscription of a plain server copies the tables under load, follows them, and is a way back out.

The runs with the newest version need its directory in LAZYREP_POSTGRES_BIN.
"""

import contextlib

import pytest

from support.change_stream import (compute_checksums, copy_dump, copy_schema, publish_all_tables, select_newest_postgres,
                                   subscribe, wait_for_subscriber)
from support.cluster import PASSWORD, Cluster
from support.imports import Source
from support.sql import StatementLoop

SCHEMA = """
    CREATE TABLE counters (id int PRIMARY KEY, count bigint, changed_at timestamptz);
    INSERT INTO counters SELECT generate_series(1, 2000), 0;
    CREATE TABLE entries (id bigserial, note text); ALTER TABLE entries REPLICA IDENTITY FULL;
    CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, length int GENERATED ALWAYS AS (length(email)) STORED, photo text);
    INSERT INTO users (id, email, photo)
    SELECT i, 'user' || i, (SELECT string_agg(md5(j::text), '') FROM generate_series(i, 999) j)
    FROM generate_series(1, 3) i;
    CREATE TABLE orders (id int, region int, user_id int REFERENCES users, PRIMARY KEY (id, region)) PARTITION BY LIST (region);
    CREATE TABLE north PARTITION OF orders FOR VALUES IN (1); CREATE TABLE south PARTITION OF orders FOR VALUES IN (2);
    INSERT INTO orders VALUES (1, 1, 1), (2, 2, 2)"""
# A row of entries that is copied and also streamed, or neither, changes that table's checksum.
LOAD = "UPDATE counters SET count = count + 1, changed_at = now() WHERE id = {0}; INSERT INTO entries (note) VALUES ('{0}')"
CHANGES = [
    "UPDATE users SET email = NULL WHERE id = 1; UPDATE users SET email = 'user1' WHERE id = 2;"
    " UPDATE users SET email = 'user2' WHERE id = 1",
    "UPDATE users SET id = 4 WHERE id = 3", "UPDATE users SET email = 'with an unchanged photo' WHERE id = 4",
    "UPDATE orders SET region = 3 - region", "UPDATE entries SET note = NULL WHERE id < 5",
    "INSERT INTO counters SELECT generate_series(3000, 90000), 0", "UPDATE counters SET id = id + 100000 WHERE id >= 3000",
    "UPDATE counters SET count = id WHERE id >= 3000", "DELETE FROM counters WHERE id % 2 = 0 AND id >= 3000",
    "INSERT INTO orders VALUES (3, 1, 1); TRUNCATE orders; INSERT INTO orders VALUES (3, 2, 1)",
]


@pytest.mark.parametrize(("is_cluster_newest", "is_subscriber_newest", "options"), [
    (False, False, "copy_data = true"), (False, True, "binary = true"), (True, True, "failover = true, origin = none")])
def test_subscription(monkeypatch, is_cluster_newest, is_subscriber_newest, options):
    with Cluster(dispatchers=1, settings=select_newest_postgres(monkeypatch) if is_cluster_newest else {}) as cluster:
        if is_subscriber_newest:
            select_newest_postgres(monkeypatch)
        with Source(cluster) as subscriber:
            check_subscription(cluster, subscriber, options)


def check_subscription(cluster, subscriber, options):
    publish_all_tables(cluster, SCHEMA)
    cluster.execute(f"CREATE ROLE warehouse LOGIN REPLICATION PASSWORD '{PASSWORD}';"
                    " GRANT SELECT ON ALL TABLES IN SCHEMA public TO warehouse;"
                    " ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO warehouse")
    copy_schema(cluster, subscriber)
    with contextlib.ExitStack() as stack:
        for row_id in range(1, 4):
            stack.callback(StatementLoop(cluster.connect(), LOAD.format(row_id), pause_seconds=0).stop)
        subscribe(subscriber, cluster, options=options, user="warehouse")
        wait_for_subscriber(subscriber, cluster)
    for sql in CHANGES:
        cluster.retry_transaction(sql)
    subscriber.execute("ALTER TABLE users ADD age int; CREATE TABLE later (id int PRIMARY KEY)")
    cluster.retry_transaction("ALTER TABLE users ADD age int; UPDATE users SET age = id;"
                              " CREATE TABLE later (id int PRIMARY KEY); INSERT INTO later VALUES (1)")
    subscriber.execute("ALTER SUBSCRIPTION subscriber REFRESH PUBLICATION")
    wait_for_subscriber(subscriber, cluster)
    assert compute_checksums(subscriber) == compute_checksums(cluster)
    with open(f"{subscriber.directory}/server.log") as log:
        assert [line for line in log if "ERROR" in line or "conflict" in line] == []

    # The remaining steps of docs/change-stream.md.
    subscriber.execute("DROP SUBSCRIPTION subscriber")
    copy_dump(cluster, subscriber, "pg_dump", "--data-only", "--table=*_seq")
    assert subscriber.execute("SELECT nextval('entries_id_seq') > max(id) FROM entries") == [(True,)]
    assert cluster.execute("SELECT slot_name FROM pg_replication_slots") == []
