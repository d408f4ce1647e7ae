"""After a cutover has timed out, the application's connections to the reopened source cannot write.

Trigger: the application connects as a superuser, and reconnects when the cutover ends its session. The cutover times
  out, because the certifier is paused.
Expected: once the import prints that the source is open again, the application can write or gets disconnected.
Former cause: a superuser passes CONNECTION LIMIT 0 and receives default_transaction_read_only = on at login.
  lazyrep_import.reopen_database (publish-source.sql) resets the stored default, but does not end such sessions.
"""

import collections
import contextlib
import os
import signal
import threading
import time

import psycopg2
import pytest

from support.imports import ImportProcess, Source
from support.sql import execute
from support.waiting import wait_until


def sell_seats(source, user, outcomes):
    """Keeps one connection until it is lost, as a pool does."""
    while True:
        time.sleep(0.1)
        with contextlib.suppress(psycopg2.Error), contextlib.closing(source.connect(user=user)) as connection:
            while not connection.closed:
                try:
                    execute(connection, "INSERT INTO sales DEFAULT VALUES")
                    outcomes.append("committed")
                except psycopg2.Error as error:
                    outcomes.append(error.pgcode)
                time.sleep(0.1)


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_reopened_source_stays_read_only(cluster):
    with Source(cluster) as source:
        source.execute("""CREATE TABLE sales (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
            CREATE ROLE shop LOGIN; GRANT ALL ON sales TO shop""")
        outcomes = []
        with ImportProcess(cluster, source, "--online") as importer:
            importer.wait_until_following()
            threading.Thread(target=sell_seats, args=(source, "postgres", outcomes),
                             daemon=True).start()
            certifier_pid = cluster.get_node("certifier-1")["pid"]
            with ImportProcess(cluster, source, "--cutover") as cutover:
                importer.wait_for_output("Closing the source")
                os.kill(certifier_pid, signal.SIGSTOP)
                try:
                    importer.wait_for_output("The source is open again", 25)
                finally:
                    os.kill(certifier_pid, signal.SIGCONT)
                exit_code = cutover.wait_for_exit()
            outcomes.clear()
            has_committed = wait_until(lambda: "committed" in outcomes, 15)
            assert has_committed, (
                f"--cutover exited with {exit_code}; outcomes of the writes afterwards: "
                f"{dict(collections.Counter(outcomes))}")
