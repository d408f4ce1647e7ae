"""A concurrent unique index changes the replica identity without a check, and stops the subscriber.

Trigger: a published table has REPLICA IDENTITY FULL and no key. CREATE UNIQUE INDEX CONCURRENTLY on a NOT NULL column
succeeds, although the same statement without CONCURRENTLY gets 0A000.

Effect: from then on the stream describes the table with the replica identity 'i' and omits the old rows, while the catalog
still says FULL. The subscriber, which needs no such index with one PostgreSQL server, fails at the next update with "has
neither REPLICA IDENTITY index nor PRIMARY KEY", and receives no later commit of any table.

Cause: lazyrep_internal.check_publications (publications.sql) runs in the DDL event trigger, where the pending index is still
invalid, and not when the concurrent build commits. describe_tables then reports 'i' instead of 'f'.
"""

from support.change_stream import publish_all_tables, subscribe, wait_for_subscriber
from support.cluster import Cluster
from support.imports import Source
from support.known_issues import known_issue
from support.sql import try_execute
from support.waiting import wait_until

TABLE = "CREATE TABLE scans (id int NOT NULL, gate text); ALTER TABLE scans REPLICA IDENTITY FULL"
QUERY = "SELECT * FROM scans ORDER BY id"


def check_subscriber_after(index_sql):
    with Cluster(replicas=2, dispatchers=1) as cluster, Source(cluster) as subscriber:
        publish_all_tables(cluster, f"{TABLE}; INSERT INTO scans VALUES (1, 'north'), (2, 'north')")
        subscriber.execute(TABLE)
        subscribe(subscriber, cluster)
        wait_for_subscriber(subscriber, cluster)

        _, sqlstate = try_execute(cluster.connect(), index_sql)
        assert sqlstate in (None, "0A000")
        cluster.retry_transaction("UPDATE scans SET gate = 'south' WHERE id = 1")

        expected = cluster.retry_transaction(QUERY)
        wait_until(lambda: subscriber.execute(QUERY) == expected, 20)
        with open(f"{subscriber.directory}/server.log") as log:
            errors = [line for line in log if "ERROR" in line]
        assert subscriber.execute(QUERY) == expected, "".join(errors)


@known_issue(".*has neither REPLICA IDENTITY index nor PRIMARY KEY")
def test_subscriber_continues_after_concurrent_index():
    check_subscriber_after("CREATE UNIQUE INDEX CONCURRENTLY ON scans (id)")


def test_control_without_concurrently():
    check_subscriber_after("CREATE UNIQUE INDEX ON scans (id)")
