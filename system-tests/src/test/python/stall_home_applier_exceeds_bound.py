#!/usr/bin/python3
"""A home replica whose applier stalls may delay the writers of homed tables for 2 s.

Promise: B7 and G17.
Trigger: the home's applier is paused before a commit of another replica. The control pauses it for only 0.5 s.
Cause: HomeTracker replaces the home only after a reported lag of 2 s, and the change itself takes time.
Expected: the sale commits within 2 s.
"""

import time

from harness import Cluster, execute, retry_transaction, run_reproducer
from isolation_support import find_applier_pid, pause_process

SALE = "BEGIN ISOLATION LEVEL READ COMMITTED; TABLE shows FOR UPDATE; UPDATE shows SET sold = sold + 1; COMMIT"


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.retry_transaction("CREATE TABLE shows (id int PRIMARY KEY, sold int); INSERT INTO shows VALUES (1, 0)")
        applier_pids = {index: find_applier_pid(cluster, index) for index in (1, 2)}
        buyer = cluster.connect_with_retry()
        retry_transaction(buyer, SALE)
        home_index = int(execute(buyer, "SHOW lazyrep.last_replica")[0][0].removeprefix("replica-"))
        writer = cluster.connect_with_retry(replica=3 - home_index)
        with pause_process(applier_pids[home_index], 0.5 if is_control else 10):
            start_time = time.monotonic()
            retry_transaction(writer, "INSERT INTO shows SELECT max(id) + 1, 0 FROM shows")
            retry_transaction(buyer, SALE)
            duration = time.monotonic() - start_time
    return duration <= 2, f"the sale took {duration:.1f} s"


run_reproducer(reproduce)
