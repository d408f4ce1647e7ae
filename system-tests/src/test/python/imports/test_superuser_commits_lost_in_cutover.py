"""The source acknowledges commits during and after a cutover, and the cluster lacks them.

Trigger: the application connects to the source as a superuser, reconnects after an error, and starts its transactions
  with BEGIN READ WRITE, as some drivers do. No fault is needed.
Expected: every commit that the source has acknowledged is in the cluster, or the cutover fails and reopens the source.
Former cause: close-source.sql sets only CONNECTION LIMIT 0 and a read-only default. OnlineImport.followSource calls
  SourcePublication.refuseWrites after Cutover.cutOver has opened the cluster and reported success, and cutOver does not
  read the slot again between ChangeFollower.catchUp and SourceClosure.makePermanent.
"""

import contextlib
import itertools
import threading
import time

import psycopg2
import pytest

from support.imports import ImportProcess, Source, run_import
from support.sql import execute
from support.waiting import wait_for_result


def sell_seats(source, user, acknowledged_ids, stop_event):
    seat_ids = itertools.count(1)
    while not stop_event.wait(0.02):
        with contextlib.suppress(psycopg2.Error), contextlib.closing(source.connect(user=user)) as connection:
            while not stop_event.wait(0.01):
                seat_id = next(seat_ids)
                execute(connection, "BEGIN READ WRITE")
                execute(connection, "INSERT INTO sales VALUES (%s)", [seat_id])
                execute(connection, "COMMIT")
                acknowledged_ids.add(seat_id)


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_superuser_commits_lost_in_cutover(cluster):
    with Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY); CREATE ROLE shop LOGIN; GRANT ALL ON sales TO shop")
        acknowledged_ids, stop_event = set(), threading.Event()
        writer = threading.Thread(target=sell_seats, daemon=True,
                                  args=(source, "postgres", acknowledged_ids, stop_event))
        with ImportProcess(cluster, source, "--online", "--cutover-timeout=30") as importer:
            importer.wait_until_following()
            writer.start()
            wait_for_result(lambda: acknowledged_ids, "a commit of the writer")
            # The import follows these commits before the cutover.
            time.sleep(2)
            exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=30")
            if exit_code != 0:
                assert not source.is_closed(), f"the cutover was refused: {output}"
                return
            import_exit_code = importer.wait_for_exit()
        stop_event.set()
        writer.join()
        lost_ids = acknowledged_ids - {row[0] for row in cluster.execute("SELECT id FROM sales")}
        assert not lost_ids, (
            f"the cluster lacks {len(lost_ids)} of {len(acknowledged_ids)} acknowledged commits; "
            f"--cutover exited with 0 and --online with {import_exit_code}")
