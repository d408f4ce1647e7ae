"""Clients disconnect at every step of the protocol, while others that share their backends check each reply.

LAZYREP_SEED selects the order of the trials, the kind of each disconnection, and its delay.
"""

import concurrent.futures
import contextlib
import dataclasses
import itertools
import os
import random
import threading
import time

import pytest

from support.messages import (
    COPY_DONE, COPY_FAIL, FLUSH, SYNC, TERMINATE, MessageClient, encode_bind, encode_copy_data, encode_execute,
    encode_executions, encode_parse, encode_query)

SEED = int(os.environ.get("LAZYREP_SEED", 1))
ISOLATION_LEVELS = ["repeatable read", "read committed"]
DISCONNECTING_CLIENT_COUNT = 2
DELAYS_SECONDS = [0, 0.001, 0.003, 0.01, 0.03]
RETRYABLE_REPLIES = {"E 40001", "E 57P03"}
COPY_IN = "COPY orders FROM STDIN"
LARGE_QUERY = "SELECT repeat('private', 100) FROM generate_series(1, 20000)"


@dataclasses.dataclass
class Step:
    messages: bytes
    awaited_types: str = "Z"
    commits: bool = False


def list_scripts(key):
    """Returns the steps of each script by its name. A script writes the order `key`."""
    insert = f"INSERT INTO orders VALUES ({key})"
    valid_row, invalid_row = encode_copy_data(f"{key}\n"), encode_copy_data("private\n")
    begin, commit = Step(encode_query("BEGIN")), Step(encode_query("COMMIT"), commits=True)
    write, rollback = Step(encode_query(insert)), Step(encode_query("ROLLBACK"))
    simple_copy, extended_copy = Step(encode_query(COPY_IN), "G"), Step(encode_executions(COPY_IN) + SYNC, "G")
    return {
        "simple": [begin, Step(encode_query("SET work_mem = '7MB'; SET app.owner = 'private'")), write, commit],
        "extended": [Step(encode_parse(insert), ""), Step(encode_bind(), ""), Step(encode_execute() + FLUSH, "C"),
                     Step(SYNC, commits=True)],
        "pipelined": [Step(encode_executions("SELECT 1", "BEGIN", insert) + SYNC + encode_executions("SELECT 2") + SYNC, "ZZ"),
                      Step(encode_executions("SELECT 3", "COMMIT") + SYNC, commits=True)],
        "simple_copy": [simple_copy, Step(valid_row, ""), Step(COPY_DONE, commits=True)],
        "extended_copy": [begin, extended_copy, Step(valid_row, ""), Step(COPY_DONE, ""), Step(SYNC), commit],
        "failed_simple_copy": [simple_copy, Step(valid_row, ""), Step(invalid_row, ""), Step(COPY_DONE)],
        "failed_extended_copy": [begin, extended_copy, Step(invalid_row, ""), Step(COPY_DONE, ""), Step(SYNC), rollback],
        "failed_copy_after_write": [begin, write, extended_copy, Step(invalid_row, ""), Step(COPY_FAIL + SYNC), rollback],
        "copy_out": [begin, write, Step(encode_query(f"COPY ({LARGE_QUERY}) TO STDOUT"), "d"), Step(b""), commit],
        "large_result": [Step(encode_executions(insert, LARGE_QUERY) + FLUSH, "D"), Step(SYNC, commits=True)],
        "portal": [begin, write, Step(encode_parse(LARGE_QUERY) + encode_bind(portal="p") + encode_execute("p", 5) + SYNC),
                   Step(encode_execute("p", 5) + FLUSH, "s"), Step(SYNC), commit],
        "held_cursor": [begin, write, Step(encode_query("DECLARE c CURSOR WITH HOLD FOR SELECT FROM generate_series(1, 9)")),
                        Step(encode_query("FETCH c")), commit, Step(encode_query("FETCH c"))],
        "temporary_table": [begin, Step(encode_query("CREATE TEMP TABLE staging AS SELECT 'private'::text")), write, commit],
        "failed_statement": [begin, write, Step(encode_executions("SELECT 'private'::int") + FLUSH, "E"), Step(SYNC),
                             Step(encode_query("SELECT 1")), rollback],
        "savepoint": [begin, Step(encode_query("SAVEPOINT s; SELECT 1 / 0")), Step(encode_query("ROLLBACK TO s")), write,
                      commit],
        "running_statement": [begin, write, Step(encode_query("SELECT pg_sleep(0.1)")), commit],
    }


@dataclasses.dataclass
class Trial:
    """Sends `step_count` steps, and reads the replies to the last one only if `reads_last_reply`."""

    key: int
    script_name: str
    isolation_level: str
    step_count: int
    reads_last_reply: bool
    disconnection: str
    delay_seconds: float

    def run(self, cluster):
        """Returns whether the order must exist (True), must not exist (False), or may exist (None)."""
        client = connect_client(cluster, self.isolation_level)
        steps = list_scripts(self.key)[self.script_name][:self.step_count]
        is_committed = False
        try:
            for step in steps:
                is_read = self.reads_last_reply or step is not steps[-1]
                client.socket.sendall(step.messages)
                if step.commits:
                    is_committed = None
                for awaited_type in step.awaited_types if is_read else "":
                    while (reply := client.read_reply())[0] != awaited_type:
                        if reply in RETRYABLE_REPLIES:
                            return is_committed
                        assert reply[0] != "E" or not step.commits, f"{self}: the commit got {reply}"
                if step.commits and is_read:
                    is_committed = True
            time.sleep(self.delay_seconds)
            client.socket.sendall({"terminate": TERMINATE, "partial_message": SYNC[:3]}.get(self.disconnection, b""))
            return is_committed
        finally:
            client.close(sends_reset=self.disconnection == "reset")


def list_trials(generator):
    keys = itertools.count(1)
    trials = [
        Trial(next(keys), name, isolation_level, step_count, reads_last_reply,
              generator.choice(["close", "reset", "terminate", "partial_message"]), generator.choice(DELAYS_SECONDS))
        for name, steps in list_scripts(0).items() for step_count in range(1, len(steps) + 1)
        for isolation_level in ISOLATION_LEVELS for reads_last_reply in (False, True)]
    generator.shuffle(trials)
    return trials


def connect_client(cluster, isolation_level):
    escaped_level = isolation_level.replace(" ", r"\ ")
    return MessageClient(cluster.connect(options=f"-c default_transaction_isolation={escaped_level}"))


def list_checks(table, value):
    """Returns transactions as (messages, expected replies). Each ends with its only ReadyForQuery."""
    session_query = """SELECT current_setting('work_mem') = '7MB', current_setting('app.owner', true) = 'private' IS TRUE,
        (SELECT count(*) FROM pg_cursors WHERE name IN ('c', 'p')), to_regclass('pg_temp.staging')"""
    return [
        (encode_query(f"UPDATE {table} SET value = {value} RETURNING value"), ["T", f"D {value}", "C UPDATE 1", "Z I"]),
        (encode_parse(f"SELECT value, $1::int, random() < 1 FROM {table}") + encode_bind(values=[str(-value)])
         + encode_execute() + SYNC, ["1", "2", f"D {value} {-value} t", "C SELECT 1", "Z I"]),
        (encode_query(session_query), ["T", "D f f 0 None", "C SELECT 1", "Z I"]),
        (encode_query(f"BEGIN; COPY {table} FROM STDIN; SELECT count(*) FROM {table}; ROLLBACK")
         + encode_copy_data("2\t0\n") + COPY_DONE,
         ["C BEGIN", "G", "C COPY 1", "T", "D 2", "C SELECT 1", "C ROLLBACK", "Z I"]),
    ]


def check_replies(cluster, table, isolation_level, stop_event):
    """Returns the number of checked transactions."""
    check_count = 0
    with contextlib.closing(connect_client(cluster, isolation_level)) as client:
        for value in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count(1)):
            for messages, expected_replies in list_checks(table, value):
                replies = client.exchange(messages)
                if RETRYABLE_REPLIES.intersection(replies):
                    client.exchange(encode_query("ROLLBACK"))
                    break
                assert replies == expected_replies, f"seed {SEED}: replies to {messages}"
                check_count += 1
    return check_count


@pytest.mark.cluster(replicas=1, dispatchers=1, settings={"postgres.max_connections": 10})
def test_disconnections_affect_no_other_session(cluster):
    tables = [f"checks_{index}" for index in range(len(ISOLATION_LEVELS))]
    cluster.execute("CREATE TABLE orders (id int PRIMARY KEY);" + "".join(
        f"CREATE TABLE {table} (id int PRIMARY KEY, value int); INSERT INTO {table} VALUES (1, 0);" for table in tables))
    trials = list_trials(random.Random(SEED))
    stop_event = threading.Event()
    with (concurrent.futures.ThreadPoolExecutor(len(tables)) as checker_pool,
          concurrent.futures.ThreadPoolExecutor(DISCONNECTING_CLIENT_COUNT) as trial_pool):
        checkers = [checker_pool.submit(check_replies, cluster, table, isolation_level, stop_event)
                    for table, isolation_level in zip(tables, ISOLATION_LEVELS)]
        try:
            outcomes = list(trial_pool.map(lambda trial: trial.run(cluster), trials))
        finally:
            stop_event.set()
            check_counts = [checker.result() for checker in checkers]
    assert min(check_counts) > 0 and {True, False} <= set(outcomes), f"check_counts={check_counts}"
    # The lock waits for every transaction that a disconnection has left open.
    stored_keys = {key for key, in cluster.retry_transaction(
        "SET LOCAL lock_timeout = '60s'; LOCK TABLE orders; SELECT id FROM orders")}
    wrong_trials = [trial for trial, is_committed in zip(trials, outcomes)
                    if is_committed not in (None, trial.key in stored_keys)]
    assert not wrong_trials, f"seed {SEED}: the stored orders contradict the replies"
