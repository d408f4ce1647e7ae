"""At READ COMMITTED, a routine that has waited for a lock sees every commit that was visible before its release.

Promise: each statement at READ COMMITTED is fresh. Code that locks, counts and inserts cannot oversell.
Trigger: a client holds a lock on one connection, sells the last seat on another, and releases the lock without a commit.
  A routine waits for that lock, counts and inserts. A proxy withholds the sale's verdict from the home, so that only
  the other replica shows the sale.
Expected: one sale, as on one server.
"""

import concurrent.futures
import contextlib
import io
import os
import signal
import socket
from typing import NamedTuple

import psycopg2
import pytest

from support.cluster import Cluster
from support.home import find_home
from support.lock_release import SCHEMA, wait_for_lock_wait
from support.proxy import run_node_behind_proxies
from support.replicas import execute_on_server
from support.sql import RETRYABLE_SQLSTATES, execute, retry_transaction, try_execute
from support.waiting import CONDITION_TIMEOUT_SECONDS, wait_for_result

READ_COMMITTED, SNAPSHOT_ISOLATION = "BEGIN ISOLATION LEVEL READ COMMITTED", "BEGIN ISOLATION LEVEL REPEATABLE READ"
LOCK_ROW = "TABLE shows FOR UPDATE"
CODE_SCHEMA = f"""
    CREATE VIEW locked_shows AS {LOCK_ROW};
    CREATE FUNCTION lock_show() RETURNS void LANGUAGE plpgsql AS $$BEGIN PERFORM FROM shows FOR UPDATE; END$$;
    CREATE FUNCTION sell_under_advisory_lock() RETURNS void LANGUAGE plpgsql AS $$BEGIN
      PERFORM pg_advisory_xact_lock(1);
      INSERT INTO sales SELECT 'B' WHERE NOT EXISTS (TABLE sales);
    END$$;
    CREATE TABLE requests (id int);
    CREATE FUNCTION handle_request() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM sell_seat(); RETURN NEW; END$$;
    CREATE TRIGGER sell BEFORE INSERT ON requests FOR EACH ROW EXECUTE FUNCTION handle_request()"""
# The time in which a request that wrongly overtakes the withheld verdict ends. A correct one cannot end in it.
OVERTAKE_SECONDS = 0.3


class Case(NamedTuple):
    lock_sql: str
    release_sql: str = "ROLLBACK"
    waiter_sql: str = "SELECT sell_seat()"


CASES = {
    "rollback": Case(f"{READ_COMMITTED}; {LOCK_ROW}"),
    "rollback_to_savepoint": Case(f"{READ_COMMITTED}; SAVEPOINT start; {LOCK_ROW}", "ROLLBACK TO start"),
    "server_error": Case(f"{READ_COMMITTED}; {LOCK_ROW}", "SET work_mem = 'invalid'"),
    "dispatcher_error": Case(f"{READ_COMMITTED}; {LOCK_ROW}", "RELEASE missing"),
    "constraint_error": Case(f"{SNAPSHOT_ISOLATION}; {LOCK_ROW}", "INSERT INTO shows VALUES (1)"),
    "row_lock": Case(f"{SNAPSHOT_ISOLATION}; {LOCK_ROW}"),
    "table_lock": Case(f"{SNAPSHOT_ISOLATION}; LOCK TABLE shows IN EXCLUSIVE MODE"),
    "function": Case(f"{SNAPSHOT_ISOLATION}; SELECT lock_show()"),
    "view": Case(f"{SNAPSHOT_ISOLATION}; TABLE locked_shows"),
    "block": Case(f"{SNAPSHOT_ISOLATION}; DO $$BEGIN PERFORM FROM shows FOR UPDATE; END$$"),
    "write": Case(f"{SNAPSHOT_ISOLATION}; UPDATE shows SET id = 1"),
    "copy_trigger": Case(f"{READ_COMMITTED}; {LOCK_ROW}", waiter_sql="COPY requests FROM STDIN"),
    "advisory_lock": Case("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)", "SELECT sell_under_advisory_lock()"),
}


@pytest.fixture(scope="module")
def proxied_cluster():
    """Yields the cluster, and by replica number the proxies between that replica and the certifier."""
    with Cluster(dispatchers=1) as cluster, contextlib.ExitStack() as stack:
        proxies = {replica: stack.enter_context(run_node_behind_proxies(cluster, f"replica-{replica}", "certifier"))
                   for replica in (1, 2)}
        cluster.retry_transaction(f"{SCHEMA}; {CODE_SCHEMA}")
        yield cluster, proxies


def run_waiter(connection, sql):
    """Returns the SQLSTATE of a transaction that runs `sql` after another write, or None."""
    try:
        execute(connection, f"{READ_COMMITTED}; DELETE FROM requests")
        if sql.startswith("COPY"):
            connection.cursor().copy_expert(sql, io.StringIO("1\n"))
        else:
            execute(connection, sql)
        execute(connection, "COMMIT")
    except psycopg2.Error as error:
        return error.pgcode


def check_single_sale(proxied_cluster, holder, waiter_sql, release_lock, is_request=True):
    """A release that is no request to the cluster follows only an acknowledged sale."""
    cluster, proxies = proxied_cluster
    home = find_home(cluster)
    worker, waiter, reader = cluster.connect(), cluster.connect(), cluster.connect(replica=3 - home)
    with concurrent.futures.ThreadPoolExecutor() as executor, contextlib.closing(waiter), contextlib.closing(holder):
        routine = executor.submit(run_waiter, waiter, waiter_sql)
        wait_for_lock_wait(cluster, routine)
        assert not routine.done(), f"the routine has not waited, and ended with SQLSTATE {routine.result()}"
        execute(worker, f"{READ_COMMITTED}; INSERT INTO sales VALUES ('A')")
        proxies[home].response_gate.clear()
        try:
            sale = executor.submit(execute, worker, "COMMIT")
            wait_for_result(lambda: retry_transaction(reader, "TABLE sales"), "the sale on the other replica")
            is_early = is_request or not concurrent.futures.wait([sale], OVERTAKE_SECONDS).not_done
            if is_early:
                release = executor.submit(release_lock)
                concurrent.futures.wait([routine], OVERTAKE_SECONDS)
        finally:
            proxies[home].resume_traffic()
        sale.result()
        (release if is_early else executor.submit(release_lock)).result()
        sqlstate = routine.result(CONDITION_TIMEOUT_SECONDS)
    buyers = [buyer for buyer, in retry_transaction(worker, "TABLE sales ORDER BY 1")]
    assert buyers == ["A"], f"buyers of the only seat: {buyers}"
    assert sqlstate in (None, *RETRYABLE_SQLSTATES)


def take_lock(cluster, lock_sql):
    """Returns the holder's connection."""
    cluster.retry_transaction("DELETE FROM sales")
    holder = cluster.connect_with_retry()
    retry_transaction(holder, lock_sql)
    return holder


@pytest.mark.parametrize("case", CASES.values(), ids=CASES)
def test_holder_releases_lock(proxied_cluster, case):
    holder = take_lock(proxied_cluster[0], case.lock_sql)
    check_single_sale(proxied_cluster, holder, case.waiter_sql, lambda: try_execute(holder, case.release_sql))


def disconnect(connection):
    with socket.socket(fileno=os.dup(connection.fileno())) as duplicate:
        duplicate.shutdown(socket.SHUT_RDWR)


def test_idle_holder_disconnects(proxied_cluster):
    holder = take_lock(proxied_cluster[0], f"{READ_COMMITTED}; {LOCK_ROW}")
    check_single_sale(proxied_cluster, holder, "SELECT sell_seat()", lambda: disconnect(holder))


@pytest.mark.parametrize("abort_holder, is_request", [
    pytest.param(lambda holder, backend_pid: holder.cancel(), True, id="cancellation"),
    pytest.param(lambda holder, backend_pid: disconnect(holder), True, id="disconnection"),
    pytest.param(lambda holder, backend_pid: os.kill(backend_pid, signal.SIGINT), False, id="server_error"),
    pytest.param(lambda holder, backend_pid: os.kill(backend_pid, signal.SIGTERM), False, id="termination"),
])
def test_running_holder_is_aborted(proxied_cluster, abort_holder, is_request):
    cluster, _ = proxied_cluster
    holder = take_lock(cluster, f"{READ_COMMITTED}; {LOCK_ROW}")
    [(backend_pid,)] = execute_on_server(
        cluster, f"replica-{find_home(cluster)}",
        "SELECT pid FROM pg_lock_status() WHERE relation = 'public.shows'::regclass AND mode = 'RowShareLock'")
    statement = concurrent.futures.ThreadPoolExecutor().submit(
        execute, holder, f"SELECT pg_sleep({CONDITION_TIMEOUT_SECONDS})")
    wait_for_result(lambda: cluster.retry_transaction(
        "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND starts_with(query, 'SELECT pg_sleep')"),
        "the holder's statement")

    def release_lock():
        abort_holder(holder, backend_pid)
        assert statement.exception(CONDITION_TIMEOUT_SECONDS)

    check_single_sale(proxied_cluster, holder, "SELECT sell_seat()", release_lock, is_request)
