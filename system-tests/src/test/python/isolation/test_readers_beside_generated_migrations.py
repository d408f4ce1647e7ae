"""Readers check invariants beside a seeded series of migrations and concurrent index builds, while backends are shared.

Each migration changes a definition together with rows, in one transaction that keeps its invariant. An interactive reader
reads the changed table, pauses, and then checks the invariant. On one server, its lock delays the migration, and its snapshot
delays a concurrent build. Here it can get 40001 instead, but no other result. Autocommit readers check the same invariants.
"""

import collections
import concurrent.futures
import contextlib
import random
import threading
import time

import pytest

from support.nodes import get_metric
from support.sql import execute, retry_transaction, try_execute
from support.waiting import wait_for_result

SEED = 1
ROUND_COUNT = 4
MONTH_COUNT = 12
HOT_SEAT_COUNT = 20
PAUSE_SECONDS = [0.02, 0.1, 0.3]
# The longer one exceeds the lifetime of a shared snapshot and the duration of a build.
BUILD_PAUSE_SECONDS = [0.02, 1.5]
SCHEMA = f"""
CREATE TABLE payments (month int PRIMARY KEY, amount int) PARTITION BY LIST (month);
CREATE TABLE other_payments PARTITION OF payments DEFAULT;
CREATE TABLE archived_totals (month int PRIMARY KEY, amount int);
INSERT INTO payments SELECT generate_series(1, {MONTH_COUNT}), 1;
CREATE TABLE seats (id int PRIMARY KEY, price int);
INSERT INTO seats VALUES (1, 1), (2, 1);
CREATE TABLE fans (id int PRIMARY KEY, tag_count int);
CREATE TABLE tags (id int PRIMARY KEY, fan_id int);
INSERT INTO fans VALUES (1, 2);
INSERT INTO tags VALUES (1, 1), (2, 1);
CREATE TABLE sales (seat_id int PRIMARY KEY);
CREATE TABLE holds (seat_id int PRIMARY KEY, fan_id int);
INSERT INTO holds SELECT seat_id, seat_id FROM generate_series(1, 5000) seat_id;
ANALYZE holds"""

# All values of the only row of `check_query` must equal `expected`.
Invariant = collections.namedtuple("Invariant", "first_query check_query expected pauses")
INVARIANTS = {
    "partitions": Invariant(
        "SELECT amount FROM payments WHERE month = 1",
        "SELECT (SELECT sum(amount) FROM payments) + (SELECT coalesce(sum(amount), 0) FROM archived_totals),"
        f" (SELECT sum(amount) FROM (SELECT * FROM payments WHERE month IN {tuple(range(1, MONTH_COUNT + 1))}"
        " UNION ALL TABLE archived_totals) months)", MONTH_COUNT, PAUSE_SECONDS),
    "columns": Invariant("SELECT price FROM seats WHERE id = 2", "SELECT * FROM seats WHERE id = 1", 1, PAUSE_SECONDS),
    # The planner removes the join while tags has a unique constraint.
    "constraints": Invariant(
        "SELECT fan_id FROM tags WHERE id = 1",
        "SELECT count(*) - min(tag_count) FROM fans LEFT JOIN tags ON fan_id = fans.id", 0, PAUSE_SECONDS),
    # A build must wait for this reader although it has not locked holds.
    "indexes": Invariant(
        "SELECT count(*) FROM sales",
        "SELECT " + ", ".join(
            f"(SELECT count(*) FROM sales) + (SELECT count(*) FROM holds WHERE {column} BETWEEN 1 AND {HOT_SEAT_COUNT})"
            for column in ("seat_id", "fan_id")), HOT_SEAT_COUNT, BUILD_PAUSE_SECONDS),
}


def generate_migrations(generator):
    """Returns the transactions of all rounds. Those of one kind keep their order."""
    migrations = []
    for round_index, month in enumerate(generator.sample(range(2, MONTH_COUNT + 1), ROUND_COUNT)):
        sale = f"DELETE FROM holds WHERE seat_id = {round_index + 1}; INSERT INTO sales VALUES ({round_index + 1})"
        series = [
            [[f"""ALTER TABLE payments DETACH PARTITION other_payments;
                CREATE TABLE payments_{month} PARTITION OF payments FOR VALUES IN ({month});
                INSERT INTO payments SELECT * FROM other_payments WHERE month = {month};
                DELETE FROM other_payments WHERE month = {month};
                ALTER TABLE payments ATTACH PARTITION other_payments DEFAULT"""],
             [f"INSERT INTO archived_totals TABLE payments_{month}; DROP TABLE payments_{month}"]],
            [[f"ALTER TABLE seats ADD fee_{month} int {generator.choice(['', 'DEFAULT 0'])}; UPDATE seats SET fee_{month} = 1"]],
            [["DELETE FROM tags WHERE id = 2; UPDATE fans SET tag_count = 1;"
              " ALTER TABLE tags ADD CONSTRAINT one_tag UNIQUE (fan_id)"],
             ["ALTER TABLE tags DROP CONSTRAINT one_tag; INSERT INTO tags VALUES (2, 1); UPDATE fans SET tag_count = 2"]],
            [[sale, "CREATE INDEX CONCURRENTLY holds_fan ON holds (fan_id)" if round_index == 0
              else generator.choice(["REINDEX INDEX CONCURRENTLY holds_pkey", "REINDEX INDEX CONCURRENTLY holds_fan"])]]]
        while series:
            steps = generator.choice(series)
            migrations.append(steps.pop(0))
            series = [steps for steps in series if steps]
    return migrations


def run_reader(cluster, name, is_interactive, seed, stop_event):
    """Counts its outcomes by (name, outcome): "ok", a SQLSTATE, or the description of a wrong result."""
    invariant, generator, outcomes = INVARIANTS[name], random.Random(seed), collections.Counter()
    with contextlib.closing(cluster.connect(replica=2)) as connection:
        while not stop_event.is_set():
            sqlstate = None
            if is_interactive:
                execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ")
                sqlstate = try_execute(connection, invariant.first_query)[1]
            time.sleep(generator.choice(invariant.pauses) if is_interactive else 0.005)
            if not sqlstate:
                rows, sqlstate = try_execute(connection, invariant.check_query)
            if is_interactive:
                try_execute(connection, "ROLLBACK" if sqlstate else "COMMIT")
            is_right = not sqlstate and len(rows) == 1 and set(rows[0]) == {invariant.expected}
            outcomes[name, sqlstate or ("ok" if is_right else f"rows={rows}, is_interactive={is_interactive}")] += 1
    return outcomes


def wait_for_snapshot_import(cluster):
    """Only a shared interactive transaction imports a snapshot, and the longest pause forces that."""
    def count_imports():
        return get_metric(cluster, "replica-2", "postgres_snapshot_imports_total")

    import_count = count_imports()
    wait_for_result(lambda: count_imports() > import_count, "a shared interactive transaction")


@pytest.mark.cluster(dispatchers=1, settings={"postgres.sharing_threshold": 0})
def test_readers_see_only_committed_states(cluster):
    # replica-1 becomes the home, whose readers would delay the migrations.
    cluster.execute(SCHEMA, replica=1)
    cluster.wait_for_replica(2)
    readers = [(name, is_interactive) for name in INVARIANTS for is_interactive in (False, True, True, True)]
    readers += [("indexes", True)] * 5
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(len(readers)) as executor, contextlib.closing(cluster.connect()) as migrator:
        results = [executor.submit(run_reader, cluster, *reader, SEED + index, stop_event)
                   for index, reader in enumerate(readers)]
        try:
            for statements in generate_migrations(random.Random(SEED)):
                wait_for_snapshot_import(cluster)
                for sql in statements:
                    retry_transaction(migrator, sql)
            time.sleep(max(BUILD_PAUSE_SECONDS))
        finally:
            stop_event.set()
        outcomes = sum((result.result() for result in results), collections.Counter())
    assert {key for key in outcomes if key[1] != "40001"} == {(name, "ok") for name in INVARIANTS}, f"outcomes: {dict(outcomes)}"
