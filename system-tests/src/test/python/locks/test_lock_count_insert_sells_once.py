"""Two sellers that lock, count and insert sell the last ticket once, whatever locks they use.

Each seed draws the kind of table, and for each seller an isolation level, a prefix, a lock and a later write. The second seller
waits for the first, or has a snapshot from before the first one's commit. The last tests show which leading table locks need no
retry.
"""

import concurrent.futures
import contextlib
import random
from typing import NamedTuple

import pytest

from support.cluster import Cluster
from support.sql import execute, execute_all, try_execute_all

TABLE_KINDS = {
    "plain": "CREATE TABLE shows (id int PRIMARY KEY, sold int); CREATE TABLE other_shows (id int)",
    "partitioned": """CREATE TABLE shows (id int PRIMARY KEY, sold int) PARTITION BY LIST (id);
        CREATE TABLE first_shows PARTITION OF shows FOR VALUES IN (1); CREATE TABLE other_shows PARTITION OF shows DEFAULT""",
    "inherited": "CREATE TABLE shows (id int PRIMARY KEY, sold int); CREATE TABLE other_shows () INHERITS (shows)",
    "trigger": """CREATE TABLE shows (id int PRIMARY KEY, sold int); CREATE TABLE other_shows (id int);
        CREATE TRIGGER skip BEFORE UPDATE ON shows FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()"""}
SCHEMA = """
    DROP SCHEMA public CASCADE; CREATE SCHEMA public; {tables};
    INSERT INTO shows VALUES (1, 0), (2, 0);
    CREATE TABLE tickets (sale_number int, fan text);
    CREATE TABLE reviews (show_id int REFERENCES shows);
    CREATE VIEW open_shows AS SELECT * FROM shows;
    CREATE VIEW sale_mutex AS SELECT 1;
    CREATE FUNCTION lock_show() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM FROM shows WHERE id = 1 FOR NO KEY UPDATE; END';
    CREATE FUNCTION upsert_show() RETURNS void LANGUAGE sql
        AS 'INSERT INTO shows VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET sold = 0 WHERE false'"""
ROW_LOCKS = ["SELECT FROM shows WHERE id = 1 FOR UPDATE",
             "SELECT FROM shows JOIN (VALUES (1)) ids (id) USING (id) FOR NO KEY UPDATE OF shows",
             "SELECT FROM open_shows WHERE id = 1 FOR UPDATE",
             "SELECT lock_show()",
             "SELECT upsert_show()"]
EXCLUSIVE_LOCKS = ["LOCK shows", "LOCK shows IN EXCLUSIVE MODE", "LOCK open_shows IN EXCLUSIVE MODE",
                   "DO 'BEGIN LOCK shows; END'"]
# Any two locks of one list conflict.
CONFLICTING_LOCKS = [ROW_LOCKS, ROW_LOCKS, ROW_LOCKS + EXCLUSIVE_LOCKS,
                     EXCLUSIVE_LOCKS + ["LOCK shows IN SHARE ROW EXCLUSIVE MODE"],
                     ["LOCK sale_mutex", "LOCK sale_mutex IN EXCLUSIVE MODE"]]
PREFIXES = [[], [], ["SET lock_timeout = '60s'"], ["SET LOCAL app.tenant = 'north'"], ["NOTIFY sales"], ["DISCARD PLANS"],
            ["SET LOCAL lock_timeout = '60s'", "SAVEPOINT sale"], ["LOCK shows IN SHARE MODE"],
            ["LOCK shows IN SHARE ROW EXCLUSIVE MODE"], ["LOCK other_shows IN EXCLUSIVE MODE"], ["LOCK reviews"],
            ["SAVEPOINT sale", "LOCK shows", "SELECT 1", "ROLLBACK TO sale"]]
SUFFIXES = [[], ["UPDATE shows SET sold = sold + 1 WHERE id = 1"], ["INSERT INTO reviews VALUES (1)"]]
SALE_COUNT = 40
# The result must not depend on whether the second seller has reached its lock by then.
WAIT_SECONDS = 0.15


class Seller(NamedTuple):
    start: list[str]
    sale: list[str]


@pytest.fixture(scope="module")
def running_cluster():
    with Cluster() as cluster:
        yield cluster


def draw_seller(generator, locks, sale_number, fan, levels):
    sale = f"""INSERT INTO tickets SELECT {sale_number}, '{fan}'
        WHERE NOT EXISTS (SELECT FROM tickets WHERE sale_number = {sale_number})"""
    return Seller([f"BEGIN ISOLATION LEVEL {generator.choice(levels)}"],
                  [*generator.choice(PREFIXES), generator.choice(locks), sale, *generator.choice(SUFFIXES)])


def run_sales(cluster, first, second, has_old_snapshot):
    """Returns the SQLSTATE or None of each seller."""
    with contextlib.closing(cluster.connect(dispatcher=1)) as holder, \
            contextlib.closing(cluster.connect(dispatcher=2)) as waiter, concurrent.futures.ThreadPoolExecutor(1) as executor:
        execute_all(waiter, *second.start, *["SELECT now()"] * has_old_snapshot)
        first_sqlstate = try_execute_all(holder, *first.start, *first.sale)
        if has_old_snapshot:
            return first_sqlstate or try_execute_all(holder, "COMMIT"), try_execute_all(waiter, *second.sale, "COMMIT")
        second_sale = executor.submit(try_execute_all, waiter, *second.sale, "COMMIT")
        concurrent.futures.wait([second_sale], timeout=WAIT_SECONDS)
        return first_sqlstate or try_execute_all(holder, "COMMIT"), second_sale.result()


@pytest.mark.parametrize("table_kind", TABLE_KINDS)
def test_last_ticket_is_sold_once(running_cluster, table_kind):
    running_cluster.retry_transaction(SCHEMA.format(tables=TABLE_KINDS[table_kind]))
    generator = random.Random(table_kind)
    failures = []
    for sale_number in range(SALE_COUNT):
        locks = generator.choice(CONFLICTING_LOCKS)
        first = draw_seller(generator, locks, sale_number, "A", ["REPEATABLE READ", "READ COMMITTED"])
        second = draw_seller(generator, locks, sale_number, "B", ["REPEATABLE READ"] * 4 + ["READ COMMITTED"])
        has_old_snapshot = generator.random() < 0.3
        sqlstates = run_sales(running_cluster, first, second, has_old_snapshot)
        fans = running_cluster.retry_transaction(f"SELECT fan FROM tickets WHERE sale_number = {sale_number}")
        if len(fans) != 1 or not set(sqlstates) <= {None, "40001"}:
            failures.append(f"{fans=}, {sqlstates=}, {has_old_snapshot=}, {first=}, {second=}")
    assert not failures, "\n".join(failures)


@pytest.mark.parametrize("statements, other_statements", [
    (["LOCK shows IN SHARE ROW EXCLUSIVE MODE", "UPDATE shows SET sold = 1 WHERE id = 1"], ["INSERT INTO reviews VALUES (2)"]),
    (["LOCK shows IN SHARE MODE", "INSERT INTO reviews SELECT min(id) FROM shows"], ["INSERT INTO reviews VALUES (1)"]),
    (["SET LOCAL lock_timeout = '60s'", "LOCK first_shows", "UPDATE first_shows SET sold = 1"],
     ["UPDATE other_shows SET sold = 1"]),
    (["LOCK first_shows IN EXCLUSIVE MODE", "UPDATE first_shows SET sold = 1"],
     ["LOCK other_shows IN EXCLUSIVE MODE", "UPDATE other_shows SET sold = 1"])], ids=str)
def test_leading_lock_commits_beside_admitted_transaction(running_cluster, statements, other_statements):
    running_cluster.retry_transaction(SCHEMA.format(tables=TABLE_KINDS["partitioned"]))
    with contextlib.closing(running_cluster.connect()) as holder, contextlib.closing(running_cluster.connect()) as other:
        execute_all(holder, "BEGIN", *statements)
        execute_all(other, "BEGIN", *other_statements, "COMMIT")
        execute(holder, "COMMIT")
