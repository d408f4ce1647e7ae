"""Each schedule has the waits, the results and the errors that it has on one PostgreSQL server at REPEATABLE READ."""

import pytest

from support.cluster import Cluster
from support.cluster_pool import RESET_SQL
from support.home import find_home, find_other_replica, wait_for_lease_release
from support.imports import Source
from support.known_issues import known_issue
from support.schedules import run_schedule

READ_COMMITTED = "BEGIN ISOLATION LEVEL READ COMMITTED"
# It stands for the id of a replica that is not the home.
AWAY = "$away"
SCHEMA = """
    CREATE TABLE seats (id int PRIMARY KEY, holder text); INSERT INTO seats VALUES (1), (2);
    CREATE TABLE holds (seat int PRIMARY KEY);
    CREATE TABLE sales (buyer text);
    CREATE TABLE archive (seat int);
    CREATE VIEW inner_view AS SELECT id FROM seats WHERE id = 1 FOR UPDATE;
    CREATE VIEW outer_view AS TABLE inner_view;
    CREATE FUNCTION lock_seat() RETURNS int LANGUAGE plpgsql AS $$BEGIN
      PERFORM FROM seats WHERE id = 1 FOR UPDATE;
      RETURN 1;
    END$$;
    CREATE FUNCTION call_lock_seat() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN lock_seat(); END';
    CREATE PROCEDURE lock_seats() LANGUAGE plpgsql AS 'BEGIN LOCK TABLE seats IN EXCLUSIVE MODE; END';
    CREATE FUNCTION sell_seat() RETURNS void LANGUAGE plpgsql AS $$BEGIN
      PERFORM lock_seat();
      INSERT INTO sales SELECT 'B' WHERE NOT EXISTS (TABLE sales);
    END$$;
    CREATE TABLE bookings (id int);
    CREATE FUNCTION lock_booked_seat() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM lock_seat(); RETURN NEW; END';
    CREATE TRIGGER lock_booked_seat BEFORE INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION lock_booked_seat();
    CREATE PROCEDURE delete_holds() LANGUAGE plpgsql AS 'BEGIN LOCK TABLE holds; DELETE FROM holds; END'"""
WRITE_SEAT = "UPDATE seats SET holder = 'A' WHERE id = 1"
READ_HOLDS = "SELECT seat FROM holds WHERE seat = 1"
HOLD_SEAT = "INSERT INTO holds SELECT 1 WHERE NOT EXISTS (TABLE sales)"
SELL_SEAT = "INSERT INTO sales SELECT 'A' WHERE NOT EXISTS (TABLE holds)"
SHOW_TABLES = ("observer: SELECT ARRAY(SELECT seats::text FROM seats ORDER BY 1), ARRAY(TABLE holds), ARRAY(TABLE sales),"
               " ARRAY(TABLE archive)")
LEVELS = {"snapshot_isolation": "BEGIN", "read_committed": READ_COMMITTED}
# Each of these locks seat 1 without a locking clause that a plain query would show.
INDIRECT_LOCKS = {
    "nested_view": ["TABLE outer_view"],
    "cursor": ["DECLARE locker CURSOR FOR TABLE outer_view", "FETCH locker"],
    "nested_function": ["SELECT call_lock_seat()"],
    "block": ["DO 'BEGIN PERFORM FROM seats WHERE id = 1 FOR UPDATE; END'"],
    "dynamic_sql": ["DO $$BEGIN EXECUTE 'TABLE seats FOR UPDATE'; END$$"],
    "table_lock_in_procedure": ["CALL lock_seats()"],
    "trigger": ["INSERT INTO bookings VALUES (1)"],
}
# No replica knows their code.
PRIVATE_LOCKS = {
    "new_function": ["CREATE FUNCTION take_seat() RETURNS int LANGUAGE sql AS 'TABLE inner_view'", "SELECT take_seat()"],
    "new_view": ["CREATE VIEW new_view AS SELECT id FROM seats FOR UPDATE NOWAIT", "TABLE new_view"],
    "new_table_lock": ["CREATE PROCEDURE close_seats() LANGUAGE plpgsql AS 'BEGIN NULL; LOCK seats IN EXCLUSIVE MODE; END'",
                       "CALL close_seats()"],
    "new_trigger": ["CREATE TRIGGER lock_archived_seat BEFORE INSERT ON archive FOR EACH ROW EXECUTE FUNCTION lock_booked_seat()",
                    "INSERT INTO archive VALUES (1)"],
}
PINNED_LOCKS = {
    "temporary_function": ["CREATE FUNCTION pg_temp.take_seat() RETURNS int LANGUAGE sql AS 'SELECT id FROM seats FOR SHARE'",
                           "SELECT pg_temp.take_seat()"],
    "temporary_table_lock": ["CREATE PROCEDURE pg_temp.close_seats() LANGUAGE plpgsql AS 'BEGIN NULL; LOCK seats; END'",
                             "CALL pg_temp.close_seats()"],
    "temporary_table": ["CREATE TEMP TABLE scratch (id int)", "SELECT call_lock_seat()"],
}
# Each copies the holds, waits for seat 1, and then empties the holds.
ARCHIVE_JOBS = {
    "statements": "INSERT INTO archive TABLE holds; SELECT lock_seat(); TRUNCATE holds",
    "nested_procedure": "DO 'BEGIN INSERT INTO archive TABLE holds; PERFORM lock_seat(); CALL delete_holds(); END'",
    "merge": """DO 'BEGIN MERGE INTO archive USING holds ON archive.seat = holds.seat
        WHEN NOT MATCHED THEN INSERT VALUES (1); PERFORM lock_seat(); LOCK TABLE holds; DELETE FROM holds; END'""",
}


def list_steps(session, *statements):
    return [f"{session}: {sql}" for sql in statements]


def list_steps_away(session, *statements):
    """Begins a transaction with `statements` on another replica than the home. It can move afterwards."""
    return list_steps(session, f"BEGIN; SET LOCAL lazyrep.replica = '{AWAY}'", *statements, "SET LOCAL lazyrep.replica = DEFAULT")


def list_schedules():
    """Yields the name and the steps of each schedule."""
    write_away = list_steps_away("holder", WRITE_SEAT)
    for level, begin_sql in LEVELS.items():
        yield f"row_locks_beside_writer_away-{level}", [
            *write_away,
            *list_steps("locker", begin_sql, "SELECT id FROM seats WHERE id = 1 FOR UPDATE NOWAIT", "ROLLBACK",
                        begin_sql, "SELECT id FROM seats FOR UPDATE SKIP LOCKED", "COMMIT"),
            "holder: COMMIT"]
        yield f"reader_waits_for_table_lock-{level}", [
            *list_steps("holder", begin_sql, "LOCK holds", "INSERT INTO holds VALUES (2)"),
            *list_steps("seller", begin_sql, READ_HOLDS), "holder: COMMIT",
            *list_steps("seller", "INSERT INTO sales VALUES ('A')", "COMMIT")]
        yield f"table_lock_waits_for_seller_away-{level}", [
            *list_steps_away("seller", READ_HOLDS, "INSERT INTO sales VALUES ('A')"),
            *list_steps("holder", begin_sql, "LOCK holds"), "seller: COMMIT", *list_steps("holder", HOLD_SEAT, "COMMIT")]
    yield "reader_sees_hold_after_table_lock", [
        *list_steps("holder", READ_COMMITTED, "LOCK holds", HOLD_SEAT),
        *list_steps("seller", READ_COMMITTED, READ_HOLDS), "holder: COMMIT", *list_steps("seller", SELL_SEAT, "COMMIT")]
    yield "routine_waits_for_writer_away", [
        *write_away, f"waiter: {READ_COMMITTED}; SELECT sell_seat(); COMMIT", "worker: INSERT INTO sales VALUES ('A')",
        "holder: ROLLBACK", "waiter: SELECT"]
    yield "view_lock_waits_for_writer_away", [
        *write_away, *list_steps("locker", "BEGIN", "LOCK outer_view IN EXCLUSIVE MODE"), "holder: COMMIT", "locker: COMMIT"]
    for name, statements in INDIRECT_LOCKS.items():
        yield f"indirect_locks_away-{name}", [
            *list_steps_away("holder", "SELECT 1"), *list_steps("holder", *statements),
            *list_steps("waiter", "BEGIN", *statements),
            "holder: ROLLBACK", "waiter: ROLLBACK"]
    for name, statements in (INDIRECT_LOCKS | PRIVATE_LOCKS).items():
        yield f"indirect_lock_beside_holder-{name}", [
            *list_steps_away("waiter", "SELECT 1"), *list_steps("holder", "BEGIN", "TABLE seats FOR UPDATE"),
            *list_steps("waiter", *statements), "holder: ROLLBACK", "waiter: ROLLBACK"]
    for name, statements in PRIVATE_LOCKS.items():
        yield f"private_lock_beside_writer_away-{name}", [
            *write_away, *list_steps("waiter", "BEGIN", *statements), "holder: ROLLBACK", "waiter: ROLLBACK"]
    for name, statements in PINNED_LOCKS.items():
        yield f"pinned_lock_beside_writer_away-{name}", [
            *write_away, *list_steps("waiter", *statements), "holder: ROLLBACK", "waiter: DISCARD TEMP"]
    # The last two kinds have the anomalies of one server, which certification prevented before the lease.
    for name, sql in ARCHIVE_JOBS.items():
        yield f"copy_before_table_lock-{name}", [
            *list_steps("writer", READ_COMMITTED, "SELECT lock_seat()"), *list_steps("job", READ_COMMITTED, sql),
            *list_steps("writer", "INSERT INTO holds VALUES (1)", "COMMIT"), "job: COMMIT"]
    yield "write_after_lock_at_read_committed", [
        *list_steps("writer", "BEGIN", "SELECT count(*) FROM sales"),
        *list_steps("locker", READ_COMMITTED, "SELECT lock_seat()", "INSERT INTO sales VALUES ('B')", "COMMIT"),
        *list_steps("writer", WRITE_SEAT, "COMMIT")]


@pytest.fixture(scope="module")
def targets():
    """Yields a cluster and a server."""
    with Cluster() as cluster, Source(cluster, {"default_transaction_isolation": "repeatable read"}) as server:
        yield cluster, server


def run_on_both(targets, steps):
    """Returns the outcomes of `steps` and the final rows, on the cluster and on the server."""
    cluster, server = targets
    for sql in RESET_SQL, SCHEMA:
        cluster.retry_transaction(sql)
        server.execute(sql)
    other_replica = find_other_replica(cluster)
    if any(AWAY in step for step in steps):
        wait_for_lease_release(cluster)
    steps = [step.replace(AWAY, f"replica-{other_replica}") for step in [*steps, SHOW_TABLES]]
    return run_schedule(cluster.connect_with_retry, steps), run_schedule(server.connect, steps)


@pytest.mark.parametrize("steps", [pytest.param(steps, id=name) for name, steps in list_schedules()])
def test_schedule_matches_one_server(targets, steps):
    outcomes, expected_outcomes = run_on_both(targets, steps)
    assert outcomes == expected_outcomes


@pytest.mark.parametrize("level", ["repeatable read", "read committed"])
def test_table_locks_obey_limits_beside_writer_away(targets, level):
    """The writer cannot move home after now(), so the waits are not visible. The second timeout exceeds that of a drain."""
    outcomes, expected_outcomes = run_on_both(targets, [
        *list_steps_away("holder", f"{WRITE_SEAT} RETURNING now()"),
        *list_steps("migration", f"SET default_transaction_isolation = '{level}'",
                    "BEGIN", "SAVEPOINT attempt", "LOCK TABLE seats NOWAIT", "ROLLBACK TO attempt",
                    "INSERT INTO archive VALUES (1)", "COMMIT",
                    "SET lock_timeout = '200ms'", "ALTER TABLE seats ADD price int",
                    "SET lock_timeout = '3s'", "ALTER TABLE seats ADD price int", "SELECT"),
        "holder: COMMIT"])
    assert [outcome.sqlstate for outcome in outcomes] == [outcome.sqlstate for outcome in expected_outcomes]


def test_move_of_idle_writer_hides_no_conflict(targets):
    """The second writer cannot wait for a lock on another replica, and commits first."""
    outcomes, _ = run_on_both(targets, [
        *list_steps_away("holder", WRITE_SEAT),
        *list_steps("writer", f"SET lazyrep.replica = 'replica-{find_home(targets[0])}'",
                    "UPDATE seats SET holder = 'B' WHERE id = 1"),
        "locker: SELECT id FROM seats WHERE id = 2 FOR UPDATE", "holder: COMMIT"])
    assert [(outcome.step, outcome.sqlstate) for outcome in outcomes if outcome.sqlstate] == [("holder: COMMIT", "40001")]


@known_issue(r"SQLSTATEs of the lock and the writer's ROLLBACK: \[None, '40001'\]")
def test_drain_aborts_writer_that_cannot_move(targets):
    """A transaction that has returned now() cannot be replayed at home, so it loses its locks after 2 s, and learns that."""
    outcomes, _ = run_on_both(targets, [
        *list_steps_away("holder", "SELECT now()", WRITE_SEAT),
        "locker: SELECT id FROM seats WHERE id = 1 FOR UPDATE NOWAIT", "holder: ROLLBACK"])
    sqlstates = [outcome.sqlstate for outcome in outcomes[-3:-1]]
    assert sqlstates == ["55P03", None], f"SQLSTATEs of the lock and the writer's ROLLBACK: {sqlstates}"
