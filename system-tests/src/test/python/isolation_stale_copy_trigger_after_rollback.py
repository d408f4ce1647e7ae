#!/usr/bin/python3
"""At READ COMMITTED, a trigger of COPY FROM that waited for a row must see the commits that precede the holder's ROLLBACK.

Promise: each statement at READ COMMITTED is fresh. Code that locks, counts and inserts cannot oversell.
Trigger: as in isolation_stale_statement_after_rollback.py, but a row trigger of COPY FROM STDIN calls the routine.
  The control fires the same trigger with INSERT.
Expected: one sale, as on one server.
Cause: BatchExecution sent the batches that continue a COPY with LockUse.NONE. LockReleaseOrder thus counted no waiter,
  and the rollback did not wait for its barrier's version.
"""

import concurrent.futures
import io

from harness import CONDITION_TIMEOUT_SECONDS, Cluster, execute, run_reproducer, wait_for_result
from isolation_support import find_applier_pid, pause_process
from lock_release_support import SCHEMA

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
TRIGGER_SCHEMA = """
    CREATE TABLE requests (id int);
    CREATE FUNCTION handle_request() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM sell_seat(); RETURN NEW; END$$;
    CREATE TRIGGER sell BEFORE INSERT ON requests FOR EACH ROW EXECUTE FUNCTION handle_request()"""


def submit_request(connection, uses_copy):
    execute(connection, BEGIN)
    if uses_copy:
        connection.cursor().copy_expert("COPY requests FROM STDIN", io.StringIO("1\n"))
    else:
        execute(connection, "INSERT INTO requests VALUES (1)")
    execute(connection, "COMMIT")


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.execute(f"{SCHEMA}; {TRIGGER_SCHEMA}")
        applier_pid = find_applier_pid(cluster, 2)
        holder, worker, waiter = cluster.connect(replica=2), cluster.connect(replica=1), cluster.connect(replica=2)
        execute(holder, f"{BEGIN}; TABLE shows FOR UPDATE")
        future = concurrent.futures.ThreadPoolExecutor().submit(submit_request, waiter, not is_control)
        wait_for_result(lambda: execute(worker, "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), "the lock wait")
        with pause_process(applier_pid, 1):
            execute(worker, "INSERT INTO sales VALUES ('A')")
            execute(holder, "ROLLBACK")
            future.result(CONDITION_TIMEOUT_SECONDS)
        buyers = [buyer for buyer, in execute(worker, "TABLE sales ORDER BY 1")]
    return buyers == ["A"], f"buyers of the only seat: {buyers}"


run_reproducer(reproduce)
