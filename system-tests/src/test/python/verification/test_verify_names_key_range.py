"""`verify` compares a large table in key ranges beside writers, and names the range that differs.

Former cause: each replica hashed all tables under one snapshot, which took an hour for 300 GB.
"""

import concurrent.futures
import itertools
import re
import threading

import pytest

from support.known_issues import known_issue
from support.replicas import execute_on_server
from support.sql import retry_transaction

ROW_COUNT = 100_000


def update_seats(cluster, stop_event):
    connection = cluster.connect()
    for count in itertools.count():
        if stop_event.is_set():
            return count
        retry_transaction(connection, "UPDATE seats SET sale_count = sale_count + 1 WHERE id = %s",
                          (count * 7919 % ROW_COUNT + 1,))


@pytest.mark.cluster(replicas=3, dispatchers=1)
def test_verify_names_range_beside_writers(cluster):
    cluster.execute("CREATE TABLE seats (id int PRIMARY KEY, sale_count int, note text)")
    cluster.execute(f"INSERT INTO seats SELECT id, 0, repeat('x', 100) FROM generate_series(1, {ROW_COUNT}) id")
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(update_seats, cluster, stop_event)
        try:
            equal = cluster.run_command("verify", check=False)
        finally:
            stop_event.set()
    assert writer.result() > 0
    assert equal.returncode == 0, equal.stdout

    execute_on_server(cluster, "replica-2", """
        SET TRANSACTION READ WRITE; SET session_replication_role = replica;
        UPDATE public.seats SET note = '' WHERE id = 5; COMMIT""")
    different = cluster.run_command("verify", check=False)
    assert different.returncode == 1
    assert "table public.seats differs" in different.stdout
    assert "from the first key to (id integer) = {" in different.stdout, different.stdout
    assert "replica-2 is out of service" in different.stdout
    cluster.run_command("cluster", "up")
    cluster.run_command("verify")


@known_issue(r"tables that were read under one snapshot: \['function_index', 'no_key', 'other_type'\]")
@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_every_large_table_is_read_in_ranges(cluster):
    """A range is the most that needs one snapshot, and a difference names its range.

    Cause: RangeKey needs a primary key of the listed types, and a planner that may see the table's indexes.
    """
    definitions = {"integer_key": "id int PRIMARY KEY", "no_key": "id int", "other_type": "id positive PRIMARY KEY",
                   "function_index": "id int PRIMARY KEY"}
    cluster.execute("CREATE DOMAIN positive AS int; CREATE FUNCTION negate(id int) RETURNS int IMMUTABLE RETURN -id")
    for name, definition in definitions.items():
        cluster.execute(f"CREATE TABLE {name} ({definition}, note text)")
        cluster.execute(f"INSERT INTO {name} SELECT id, repeat('x', 1000) FROM generate_series(1, 10000) id")
    cluster.execute("CREATE INDEX ON function_index (negate(id))")
    cluster.execute("SELECT FROM function_index LIMIT 1", replica=2)
    updates = "".join(f"UPDATE public.{name} SET note = '' WHERE id = 5;" for name in definitions)
    execute_on_server(
        cluster, "replica-2", f"SET TRANSACTION READ WRITE; SET session_replication_role = replica; {updates} COMMIT")

    output = cluster.run_command("verify", "--no-rebuild", check=False).stdout
    reports = dict(re.findall(r"table public\.(\w+) differs(.*?)(?=table public|\Z)", output, re.S))
    assert reports.keys() == definitions.keys(), output
    whole_names = sorted(name for name, report in reports.items() if "from the first key" not in report)
    assert not whole_names, f"tables that were read under one snapshot: {whole_names}"
