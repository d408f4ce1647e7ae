#!/usr/bin/python3
"""Prints how long a paused process delays the writers of one row.

Each case runs three times on three PostgreSQL replicas. A time includes the retries of 40001 and 57P03.
"""

import contextlib
import pathlib
import sys
import time

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "system-tests/src/test/python"))

from support.cluster import Cluster  # noqa: E402
from support.nodes import get_process_id  # noqa: E402
from support.processes import find_applier_pid, pause_process  # noqa: E402
from support.sql import execute, retry_transaction  # noqa: E402

MAX_PAUSE_SECONDS = 40
RECOVERY_SECONDS = 6
RUN_COUNT = 3
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
UPDATE = "UPDATE shows SET sold = sold + 1 WHERE id = 1"
SALE = f"{BEGIN}; SELECT FROM shows WHERE id = 1 FOR UPDATE; {UPDATE}; COMMIT"
BULK_INSERT = "INSERT INTO events SELECT repeat('x', 100) FROM generate_series(1, 50000)"


def find_home(connection):
    retry_transaction(connection, SALE)
    return execute(connection, "SHOW lazyrep.last_replica")[0][0]


def measure_pause(connection, process_id, transactions):
    """Returns the seconds that `transactions` take while `process_id` is paused."""
    with pause_process(process_id, MAX_PAUSE_SECONDS):
        start_time = time.monotonic()
        for transaction in transactions:
            retry_transaction(connection, transaction)
        return time.monotonic() - start_time


def measure_paused_home(cluster, connection):
    return measure_pause(connection, get_process_id(cluster, find_home(connection)), [SALE])


def measure_lagging_home(cluster, connection):
    applier_pids = {f"replica-{index}": find_applier_pid(cluster, index) for index in (1, 2, 3)}
    home = find_home(connection)
    other = next(name for name in applier_pids if name != home)
    insert = "INSERT INTO shows SELECT max(id) + 1, 0 FROM shows"
    return measure_pause(
        connection, applier_pids[home], [f"SET lazyrep.replica = '{other}'", insert, "RESET lazyrep.replica", SALE])


def measure_paused_dispatcher(cluster, connection):
    with contextlib.closing(cluster.connect_with_retry(dispatcher=2)) as holder:
        retry_transaction(holder, f"{BEGIN}; {UPDATE}")
        return measure_pause(connection, get_process_id(cluster, "dispatcher-2"), [SALE])


def measure_large_commit(cluster, connection):
    execute(connection, "SET lazyrep.replica = 'replica-1'")
    return measure_pause(connection, get_process_id(cluster, "replica-3"), [BULK_INSERT])


def main():
    results = []
    with Cluster(replicas=3, certifiers=3, java_options="-Xmx1g -XX:TieredStopAtLevel=4") as cluster:
        cluster.retry_transaction(
            "CREATE TABLE shows (id int PRIMARY KEY, sold int); INSERT INTO shows VALUES (1, 0); CREATE TABLE events (body text)")
        for measure in [measure_paused_home, measure_lagging_home, measure_paused_dispatcher, measure_large_commit]:
            durations = []
            for _ in range(RUN_COUNT):
                with contextlib.closing(cluster.connect_with_retry()) as connection:
                    durations.append(f"{measure(cluster, connection):.1f}")
                time.sleep(RECOVERY_SECONDS)
            results.append(f"{measure.__name__.removeprefix('measure_')}: {', '.join(durations)} s")
    print("\n".join(results))


main()
