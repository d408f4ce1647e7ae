"""A malformed or extreme request fails only itself.

One client sends seeded mutations of valid message sequences, and statements that repeat or nest a fragment thousands of times.
It must get an answer to each, and no internal error. Meanwhile other clients must get no error: one writes, and one has an open
transaction on each replica, which no retry could save. LAZYREP_SEED selects other requests.
"""

import contextlib
import os
import random
import struct

import pytest

from support.messages import SYNC, MessageClient, encode_bind, encode_describe, encode_execute, encode_parse, encode_query
from support.nodes import get_process_id, read_log
from support.sql import StatementLoop, execute
from support.wire import encode_message

SEED = int(os.environ.get("LAZYREP_SEED", 1))
MUTATION_COUNT = 3000
TEXT_COUNT = 150
NODE_IDS = ["replica-1", "replica-2", "dispatcher-1"]
SCHEMA = """CREATE TABLE seats (id serial PRIMARY KEY, number int, fan text); CREATE TABLE notes (body text);
    CREATE TABLE sales (id serial PRIMARY KEY); INSERT INTO seats (number) SELECT generate_series(1, 20)"""
# Each takes another path through the dispatcher's caches and the agent's rewriting.
STATEMENTS = [
    "SELECT id, fan FROM seats WHERE id = $1", "SELECT count(*) FROM seats WHERE id = $1", "SELECT $1::int, random()",
    "SELECT id FROM seats WHERE id = $1 FOR UPDATE", "INSERT INTO seats (number) VALUES ($1)", "INSERT INTO notes VALUES ($1)",
    "INSERT INTO seats (number) VALUES ($1) RETURNING id, fan", "UPDATE seats SET number = number + 1 WHERE id = $1",
    "UPDATE seats SET fan = 'Ada' WHERE id = $1 RETURNING fan, id", "DELETE FROM seats WHERE id = $1 + 100",
    "SELECT id FROM seats WHERE ctid = ('(0,' || $1 || ')')::tid", "SELECT pg_try_advisory_xact_lock($1)",
    "SELECT lazyrep.transaction_status($1)"]
TRANSACTION_STARTS = ["", "", "BEGIN", "BEGIN; SAVEPOINT s", "BEGIN ISOLATION LEVEL READ COMMITTED"]
EXTREME_FIELDS = [b"\0", b"\0\0", b"\0\2", b"\xff\xff", b"\x7f\xff", b"\xff\xff\xff\xff", b"\x7f\xff\xff\xff", b"\x80\0\0\0"]

# The text before the repeated fragments, the text between the openings and the closings, and the end.
TEMPLATES = [
    ("SELECT ", "1", ""), ("SELECT id FROM seats WHERE ", "id = 1", ""), ("INSERT INTO notes VALUES (", "'x'", ")"),
    ("UPDATE notes SET body = ", "'x'", " WHERE false"), ("DO $$ BEGIN PERFORM ", "1", "; END $$"),
    ("DO $$ DECLARE q text := 'SELECT 1'; BEGIN EXECUTE ", "q", "; END $$"),
    ("DO $$ DECLARE q text := 'SELECT 1'; BEGIN EXECUTE q; IF false THEN ", "", " END IF; END $$"),
    ("DO $$ BEGIN EXECUTE 'SELECT 1 -- ctid ", "", "'; END $$"), ("SELECT 'ctid ", "", "'"), ("EXPLAIN SELECT ", "1", "")]
# Each opening, and its closing.
FRAGMENTS = [
    ("(", ")"), ("format(", ")"), ("concat(", ")"), ("ARRAY[", "]"), ("(SELECT ", ")"), ("NOT ", ""), ("q || ", ""),
    ("'ctid = ' || ", ""), ("format('ctid = %s', ", ")"), ("'ctid = %s' || ", ""), ("EXECUTE q; ", ""), ("q := q || q; ", ""),
    ("SET CONSTRAINTS ", ""), ("from %s ", ""), ("ctid = %L ", ""), ("U&'a' || ", ""), ("/* ", " */"), ("a", ""), ("  ", ""),
    ("BEGIN ", " END;"), ("id = 1 AND ", ""), ("CASE WHEN true THEN ", " END")]


class ErrorClient(MessageClient):
    def read_reply(self):
        """Returns the type, and the SQLSTATE of an error. Other contents need not be valid text."""
        header = self.reader.read(5)
        assert len(header) == 5, "the server closed the connection"
        body = self.reader.read(int.from_bytes(header[1:], "big") - 4)
        return chr(header[0]), body.partition(b"\0C")[2][:5].decode() if header[:1] == b"E" else None


def mutate_message(generator, message):
    """The length in the header stays right, because the server ends a connection at a wrong one."""
    body = message[5:]
    index = generator.randrange(len(body) + 1)
    field = generator.choice(EXTREME_FIELDS)
    return encode_message(message[:1], generator.choice([
        body[:index], body + field, body[:index] + field + body[index + len(field):], body[:index] + field + body[index:],
        body[:index] + body[index + 1:], body[:-4] + struct.pack("!H", index) + b"\0\1" * index]))


def generate_mutations(generator):
    for count in range(MUTATION_COUNT):
        messages = [encode_parse(generator.choice(STATEMENTS)),
                    encode_bind(values=[str(generator.randrange(1, 21))], is_result_binary=generator.random() < 0.5),
                    encode_describe("P"), encode_execute()]
        # The valid sequences make the nodes analyze and cache the statements.
        if count >= MUTATION_COUNT // 10 and generator.random() < 0.8:
            index = generator.choice([0, 1, 1, 1, 1, 2, 3])
            messages[index] = mutate_message(generator, messages[index])
        yield generator.choice(TRANSACTION_STARTS), b"".join(messages) + SYNC


def generate_texts(generator):
    for _ in range(TEXT_COUNT):
        (start, middle, end), (opening, closing) = generator.choice(TEMPLATES), generator.choice(FRAGMENTS)
        count = generator.choice([100, 1000, 3000, 5000])
        yield "", encode_query(start + opening * count + middle + closing * count + end)


@pytest.mark.parametrize("generate_requests", [generate_mutations, generate_texts])
@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_request_fails_only_itself(shared_cluster, generate_requests):
    shared_cluster.retry_transaction(SCHEMA)
    outcomes = set()
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(contextlib.closing(shared_cluster.connect(replica=replica)))
                       for replica in (1, 2, None)]
        for connection in connections[:2]:
            execute(connection, "BEGIN READ ONLY")
        loops = [StatementLoop(connection, sql) for connection, sql in
                 zip(connections, ["SELECT random()", "SELECT random()", "INSERT INTO sales DEFAULT VALUES"])]
        for loop in loops:
            stack.callback(loop.stop)
        client = stack.enter_context(contextlib.closing(ErrorClient(shared_cluster.connect())))
        for transaction_start, request in generate_requests(random.Random(SEED)):
            if transaction_start:
                client.exchange(encode_query(transaction_start))
            replies = client.exchange(request)
            if transaction_start:
                replies += client.exchange(encode_query("COMMIT"))
            sqlstates = [sqlstate for _, sqlstate in replies if sqlstate]
            outcomes.add(bool(sqlstates))
            description = f"seed {SEED}, {transaction_start!r}, {request[:150]}, {len(request)} bytes"
            assert not {"XX000", "40001", "57P03"}.intersection(sqlstates), f"{sqlstates}: {description}"
            assert [error for loop in loops for error in loop.errors[:1]] == [], description
    assert [error for loop in loops for error in loop.errors[:1]] == []
    assert outcomes == {False, True}
    assert [node_id for node_id in NODE_IDS
            if not get_process_id(shared_cluster, node_id) or "Exception" in read_log(shared_cluster, node_id)] == []
