"""A strict replay of the stream of concurrent, random transactions gives the cluster's rows.

The transactions mix both isolation levels, savepoints, COPY, TRUNCATE and DDL, and many are large. The consumer reconnects
between them, so it also starts among the parts of large transactions.
"""

import concurrent.futures
import contextlib
import io
import random

import psycopg2
import pytest

from support.change_stream import Consumer, create_slot, get_end_lsn, publish_all_tables, wait_until_inactive
from support.sql import RETRYABLE_SQLSTATES, execute

TABLES = [f"items_{index}" for index in range(4)]
TRANSACTION_COUNT = 40
TRANSACTIONS_PER_CONNECTION = 7


def create_statement(generator, table, first_id):
    size, remainder = generator.choice((1, 3, 400)), generator.randrange(5)
    some_rows = f"id IN (SELECT id FROM {table} WHERE id % 5 = {remainder} ORDER BY id LIMIT {size})"
    insertion = f"INSERT INTO {table} (id, code, value) SELECT i, i, md5(i::text)" \
        f" FROM generate_series({first_id}, {first_id + size}) i"
    return generator.choice([
        insertion, insertion, insertion, "COPY",
        f"UPDATE {table} SET value = md5(value) WHERE {some_rows}",
        f"UPDATE {table} SET code = -code WHERE {some_rows}",
        f"UPDATE {table} SET id = -id WHERE {some_rows}",
        f"DELETE FROM {table} WHERE {some_rows}",
        f"SAVEPOINT undone; {insertion}; ALTER TABLE {table} ADD undone int; ROLLBACK TO undone",
        f"ALTER TABLE {table} DROP IF EXISTS extra; ALTER TABLE {table} ADD extra date DEFAULT '2030-01-01'",
        f"ALTER TABLE {table} DROP IF EXISTS extra; ALTER TABLE {table} ADD extra float8 DEFAULT random()",
        f"ALTER TABLE {table} ALTER code TYPE {generator.choice(('int', 'bigint', 'numeric'))}",
        f"TRUNCATE {table}" if remainder == 0 else insertion])


def run_transactions(cluster, table):
    """Returns the number of commits."""
    generator, commit_count = random.Random(table), 0
    with contextlib.closing(cluster.connect()) as connection:
        for index in range(TRANSACTION_COUNT):
            level = generator.choice(("REPEATABLE READ", "READ COMMITTED"))
            first_ids = [1 + 500 * (4 * index + offset) for offset in range(generator.randint(1, 4))]
            statements = [(create_statement(generator, table, first_id), first_id) for first_id in first_ids]
            try:
                execute(connection, f"BEGIN ISOLATION LEVEL {level}")
                for sql, first_id in statements:
                    if sql == "COPY":
                        rows = "".join(f"{row_id}\t{row_id}\tcopied\n" for row_id in range(first_id, first_id + 300))
                        connection.cursor().copy_expert(f"COPY {table} (id, code, value) FROM STDIN", io.StringIO(rows))
                    else:
                        execute(connection, sql)
                execute(connection, "COMMIT")
                commit_count += 1
            except psycopg2.Error as error:
                if error.pgcode not in RETRYABLE_SQLSTATES:
                    raise
                execute(connection, "ROLLBACK")
    return commit_count


def apply_change(rows_by_table, change):
    if change[0] == "T":
        for name in change[1]:
            rows_by_table[name].clear()
        return
    kind, (name, _, columns), tuples = change
    row = dict(zip([column[0] for column in columns], tuples["K" if kind == "D" else "N"], strict=True))
    rows = rows_by_table[name]
    assert (row["id"] in rows) == (kind != "I"), change
    if kind == "D":
        del rows[row["id"]]
    else:
        rows[row["id"]] = row["code"], row["value"]


@pytest.mark.cluster(dispatchers=1, settings={"postgres.large_transaction_kb": 16})
def test_random_transactions(cluster):
    publish_all_tables(cluster, ";".join(
        f"CREATE TABLE {name} (id int PRIMARY KEY, code int UNIQUE, value text)" for name in TABLES))
    create_slot(cluster)
    with concurrent.futures.ThreadPoolExecutor(len(TABLES)) as executor:
        assert all(list(executor.map(lambda table: run_transactions(cluster, table), TABLES)))

    rows_by_table, end_lsn, lsn, changes = {f"public.{name}": {} for name in TABLES}, get_end_lsn(cluster), 0, []
    while changes is not None:
        wait_until_inactive(cluster)
        with Consumer(cluster, start_lsn=lsn) as consumer:
            for _ in range(TRANSACTIONS_PER_CONNECTION):
                if (changes := consumer.read_transaction(end_lsn)) is None:
                    break
                for change in changes:
                    apply_change(rows_by_table, change)
            lsn = consumer.commit_lsn

    for name in TABLES:
        expected = {row[0]: row[1:] for row in cluster.execute(f"SELECT id::text, code::text, value FROM {name}")}
        assert rows_by_table[f"public.{name}"] == expected, name
    cluster.run_command("verify")
