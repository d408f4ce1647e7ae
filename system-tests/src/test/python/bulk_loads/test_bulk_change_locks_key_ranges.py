"""A bulk change must conflict with the writers of its rows, and not with those of other key ranges.

Trigger: it has more keys than the certifiers keep, or its snapshot has left the conflict window.
Cause: the certifiers locked its whole table, and refused every key of such a snapshot.
"""

import concurrent.futures
import contextlib

import pytest

from support.home import wait_for_lease_release
from support.known_issues import known_issue
from support.replicas import check_replicas, connect_to_server, execute_on_server
from support.sql import execute, try_execute
from support.waiting import wait_for_result

SETTINGS = {"certifier.window_keys": 2000, "postgres.large_transaction_kb": 64}
INJECTED_FAULT = "-Xmx1g -Dlazyrep.injected_faults=SKIP_KEY_RANGES"
SCHEMA = """
    CREATE TABLE gate (id int PRIMARY KEY);
    CREATE TABLE seats (event int, seat bigint, price int NOT NULL DEFAULT 0, PRIMARY KEY (event, seat));
    CREATE TABLE tickets (event smallint, seat int, FOREIGN KEY (event, seat) REFERENCES seats);
    INSERT INTO seats SELECT * FROM generate_series(1, 100) event, generate_series(1, 200) seat"""
BULK_ROWS = "event BETWEEN 41 AND 60"
OUTSIDE_SEATS = [(1, 1), (40, 200), (61, 1), (100, 200)]
INSIDE_SEATS = [(41, 1), (50, 100), (60, 200)]
RAISE_PRICE = "UPDATE seats SET price = price + 1 WHERE event = %s AND seat = %s"


@contextlib.contextmanager
def hold_early_apply(cluster, replicas):
    """Within the block, `replicas` cannot write the table gate."""
    with contextlib.ExitStack() as stack:
        for replica in replicas:
            cluster.wait_for_replica(replica)
            connection = stack.enter_context(contextlib.closing(connect_to_server(cluster, f"replica-{replica}")))
            execute(connection, "SET TRANSACTION READ WRITE; LOCK TABLE public.gate IN SHARE MODE")
        yield


def write_during_commit(cluster):
    """Returns the SQLSTATE for each seat, of a writer that runs while the bulk change holds its locks."""
    cluster.execute(SCHEMA)
    wait_for_lease_release(cluster)
    bulk, writer = cluster.connect(replica=1), cluster.connect(replica=2)
    execute(writer, "SET lock_timeout = '1s'")
    execute(bulk, f"BEGIN; INSERT INTO gate VALUES (1); UPDATE seats SET price = price + 10 WHERE {BULK_ROWS}")
    # After a concurrent commit, the keys are locked before the early apply starts.
    execute(writer, "INSERT INTO tickets VALUES (1, 1)")
    with hold_early_apply(cluster, [2, 3]):
        commit = concurrent.futures.ThreadPoolExecutor().submit(execute, bulk, "COMMIT")
        wait_for_result(lambda: execute_on_server(cluster, "replica-2", "SELECT FROM pg_locks WHERE NOT granted"),
                        "the early apply on replica-2")
        sqlstates = {seat: try_execute(writer, RAISE_PRICE, seat)[1] for seat in OUTSIDE_SEATS + INSIDE_SEATS}
        assert not commit.done(), f"the bulk change has ended early: {commit.exception()}"
    commit.result(60)
    return sqlstates


def purge_after_window(cluster, referenced_seat):
    """Returns the SQLSTATE of a deletion that a new reference to `referenced_seat` precedes by two windows."""
    bulk, writer = cluster.connect(replica=1), cluster.connect(replica=2)
    execute(bulk, f"BEGIN; DELETE FROM seats WHERE {BULK_ROWS}")
    execute(writer, "INSERT INTO tickets VALUES (%s, %s)", referenced_seat)
    for event in [*range(30, 41), *range(61, 72)]:
        execute(writer, "UPDATE seats SET price = price + 1 WHERE event = %s", (event,))
    return try_execute(bulk, "COMMIT")[1]


@pytest.mark.cluster(replicas=3, dispatchers=1, settings=SETTINGS)
def test_only_writers_inside_the_range_wait(cluster):
    sqlstates = write_during_commit(cluster)
    assert sqlstates == dict.fromkeys(OUTSIDE_SEATS) | dict.fromkeys(INSIDE_SEATS, "55P03")
    check_replicas(cluster, "SELECT price, count(*) FROM seats GROUP BY 1 ORDER BY 1", [(0, 15996), (1, 4), (10, 4000)])


@pytest.mark.cluster(dispatchers=1, settings=SETTINGS)
def test_old_snapshot_conflicts_only_inside_the_range(cluster):
    cluster.execute(SCHEMA)
    wait_for_lease_release(cluster)
    assert purge_after_window(cluster, (50, 100)) == "40001"
    cluster.execute("DELETE FROM tickets")
    assert purge_after_window(cluster, (61, 1)) is None
    check_replicas(cluster, "SELECT count(*) FROM seats", [(16000,)])


@pytest.mark.cluster(replicas=3, dispatchers=1, settings=SETTINGS, java_options=INJECTED_FAULT)
def test_ignored_ranges_lose_updates(cluster):
    assert not any(write_during_commit(cluster).values())
    check_replicas(cluster, f"SELECT max(price) FROM seats WHERE {BULK_ROWS}", [(10,)])


@known_issue(r"SQLSTATE of the bulk change: 40001")
@pytest.mark.cluster(dispatchers=1, settings=SETTINGS)
def test_old_snapshot_passes_beside_scattered_keys(cluster):
    """The keys of UUIDs have no order, so the ranges of any 4,000 rows cover almost all others."""
    cluster.execute("""CREATE TABLE fans (id uuid PRIMARY KEY, batch int, score int);
        INSERT INTO fans SELECT md5(number::text)::uuid, number / 200, 0 FROM generate_series(0, 7999) number""")
    wait_for_lease_release(cluster)
    bulk, writer = cluster.connect(replica=1), cluster.connect(replica=2)
    execute(bulk, "BEGIN; UPDATE fans SET score = 1 WHERE batch >= 20")
    # A replay on a new snapshot could not repeat this result.
    execute(bulk, "SELECT sum(score) FROM fans")
    for batch in range(20):
        execute(writer, "UPDATE fans SET score = 2 WHERE batch = %s", (batch,))
    sqlstate = try_execute(bulk, "COMMIT")[1]
    assert sqlstate is None, f"SQLSTATE of the bulk change: {sqlstate}"
