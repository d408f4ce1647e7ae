"""A seller that has not waited for a LOCK TABLE must not sell the seat that its holder holds.

Trigger: a holder locks the holds, finds no sale, and holds the seat. A seller that has begun on another replica finds no
  hold. The holder also creates a table, creates a temporary one or truncates the holds, or the engine is embedded. Or the
  holder's mode is EXCLUSIVE, and the seller checks with an UPDATE of no row.
Expected: the seller waits, or one of them gets an error.
Former cause: these holders took no ReadLocks name, and the seller's writeset lacked the table's own name.
"""

import concurrent.futures

import pytest

from support.home import find_other_replica, wait_for_lease_release
from support.known_issues import known_issue
from support.lock_release import wait_for_lock_wait
from support.read_locks import BEGIN_READ_COMMITTED, HOLD_SQL, OVERSOLD_SQL, READ_SQL, SALE_SQL, SCHEMA
from support.sql import begin_on_replica, execute, execute_all, try_execute, try_execute_all

# For each form, the holder's first statements and the seller's check.
FORMS = {
    "plain": ("BEGIN; LOCK TABLE holds", READ_SQL),
    "write_of_no_row": ("BEGIN; LOCK TABLE holds IN EXCLUSIVE MODE", "UPDATE holds SET seat = 1 WHERE seat = 1"),
    "ddl": ("BEGIN; LOCK TABLE holds; CREATE TABLE other (id int PRIMARY KEY)", READ_SQL),
    "truncate": ("BEGIN; LOCK TABLE holds; TRUNCATE holds", READ_SQL),
    "temporary_table": ("BEGIN; LOCK TABLE holds; CREATE TEMP TABLE scratch (id int) ON COMMIT DROP", READ_SQL),
    "read_committed": (f"{BEGIN_READ_COMMITTED}; LOCK TABLE holds; CREATE TABLE other (id int)", READ_SQL),
    "block": ("BEGIN; DO 'BEGIN LOCK TABLE holds; CREATE TABLE other (id int); END'", READ_SQL),
}
EMBEDDED_FORMS = ["plain", "write_of_no_row", "ddl"]
# The time in which a seller that does not wait ends.
SALE_SECONDS = 0.5


def check_seat(seller, check_sql):
    return try_execute(seller, check_sql) in [([], None), (0, None)]


def sell_seat(seller, is_free):
    return try_execute_all(seller, *([SALE_SQL, "COMMIT"] if is_free else ["ROLLBACK"]))


def prepare_tables(cluster, check_sql):
    """Returns a connection that is fixed to another replica than the home, where the seller's statements have analyses."""
    cluster.retry_transaction("DROP TABLE IF EXISTS other; DELETE FROM holds; DELETE FROM sales")
    wait_for_lease_release(cluster)
    connection = cluster.connect(replica=find_other_replica(cluster))
    execute_all(connection, *["BEGIN", check_sql, SALE_SQL, "ROLLBACK"] * 5)
    return connection


def begin_movable_seller(cluster, check_sql, first_sql):
    prepare_tables(cluster, check_sql).close()
    return begin_on_replica(cluster, f"replica-{find_other_replica(cluster)}", first_sql)


def sell_during_lock(cluster, executor, lock_sql, check_sql):
    seller, holder = begin_movable_seller(cluster, check_sql, "SELECT 1"), cluster.connect()
    execute_all(holder, lock_sql, HOLD_SQL)
    sale = executor.submit(lambda: sell_seat(seller, check_seat(seller, check_sql)))
    concurrent.futures.wait([sale], SALE_SECONDS)
    return try_execute_all(holder, "COMMIT"), sale.result()


def sell_after_lease(cluster, executor, lock_sql, check_sql):
    """The check precedes the lock. The sale follows its lease, unless the holder waits."""
    seller, holder = prepare_tables(cluster, check_sql), cluster.connect()
    execute(seller, "BEGIN")
    is_free = check_seat(seller, check_sql)
    hold = executor.submit(try_execute_all, holder, lock_sql, HOLD_SQL, "COMMIT")
    if concurrent.futures.wait([hold], SALE_SECONDS).done:
        wait_for_lease_release(cluster)
    sale_error = sell_seat(seller, is_free)
    return hold.result(), sale_error


def check_form(cluster, form):
    cluster.retry_transaction(SCHEMA.replace("CREATE TABLE", "CREATE TABLE IF NOT EXISTS").replace("int", "int PRIMARY KEY"))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        for sell in sell_during_lock, sell_after_lease:
            errors = sell(cluster, executor, *FORMS[form])
            assert not cluster.retry_transaction(OVERSOLD_SQL), f"{form}, {sell.__name__}: the seat is held and sold"
            assert None in errors and set(errors) <= {None, "40001"}, f"{form}, {sell.__name__}: {errors}"


@pytest.mark.cluster(dispatchers=1)
@pytest.mark.parametrize("form", FORMS)
def test_reader_passes_other_table_locks(shared_cluster, form):
    check_form(shared_cluster, form)


@pytest.mark.cluster(dispatchers=1, engine="embedded")
def test_reader_passes_embedded_table_lock(cluster):
    for form in EMBEDDED_FORMS:
        check_form(cluster, form)


@known_issue("SQLSTATE of the seller: 40001")
@pytest.mark.cluster(dispatchers=1)
def test_table_lock_waits_for_reader_away(shared_cluster):
    """A transaction on another replica that has not written yet delays no drain, so it loses to the holder."""
    shared_cluster.retry_transaction(SCHEMA)
    seller, holder = begin_movable_seller(shared_cluster, READ_SQL, READ_SQL), shared_cluster.connect()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        hold = executor.submit(try_execute_all, holder, "BEGIN; LOCK TABLE holds", HOLD_SQL, "COMMIT")
        wait_for_lock_wait(shared_cluster, hold)
        sqlstate = sell_seat(seller, is_free=True)
    assert sqlstate is None, f"SQLSTATE of the seller: {sqlstate}"
