"""At READ COMMITTED, a trigger of COPY FROM that waited for a row must see the commits that precede the holder's ROLLBACK.

Promise: each statement at READ COMMITTED is fresh. Code that locks, counts and inserts cannot oversell.
Trigger: as in test_stale_statement_after_rollback.py, but a row trigger of COPY FROM STDIN calls the routine.
Expected: one sale, as on one server.
Former cause: BatchExecution sent the batches that continue a COPY with LockUse.NONE. LockReleaseOrder thus counted no
  waiter, and the rollback did not wait for its barrier's version.
"""

import concurrent.futures
import io

import pytest

from support.lock_release import SCHEMA
from support.processes import find_applier_pid, pause_process
from support.sql import execute
from support.waiting import CONDITION_TIMEOUT_SECONDS, wait_for_result

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
TRIGGER_SCHEMA = """
    CREATE TABLE requests (id int);
    CREATE FUNCTION handle_request() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM sell_seat(); RETURN NEW; END$$;
    CREATE TRIGGER sell BEFORE INSERT ON requests FOR EACH ROW EXECUTE FUNCTION handle_request()"""


def submit_request(connection):
    execute(connection, BEGIN)
    connection.cursor().copy_expert("COPY requests FROM STDIN", io.StringIO("1\n"))
    execute(connection, "COMMIT")


@pytest.mark.cluster(dispatchers=1)
def test_stale_copy_trigger_after_rollback(cluster):
    cluster.execute(f"{SCHEMA}; {TRIGGER_SCHEMA}")
    applier_pid = find_applier_pid(cluster, 2)
    holder, worker, waiter = cluster.connect(replica=2), cluster.connect(replica=1), cluster.connect(replica=2)
    execute(holder, f"{BEGIN}; TABLE shows FOR UPDATE")
    future = concurrent.futures.ThreadPoolExecutor().submit(submit_request, waiter)
    wait_for_result(lambda: execute(worker, "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), "the lock wait")
    with pause_process(applier_pid, 1):
        execute(worker, "INSERT INTO sales VALUES ('A')")
        execute(holder, "ROLLBACK")
        future.result(CONDITION_TIMEOUT_SECONDS)
    buyers = [buyer for buyer, in execute(worker, "TABLE sales ORDER BY 1")]
    assert buyers == ["A"], f"buyers of the only seat: {buyers}"
