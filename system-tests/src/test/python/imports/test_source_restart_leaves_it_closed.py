"""A source that is unreachable for two seconds during a cutover stays closed, and the import does not say so.

Trigger: the source's server restarts in steps 2 and 3 of the cutover. The importer receives no signal. This script
  pauses the certifier meanwhile, to make the timing certain.
Expected: the cutover completes, or the source is open again soon after --cutover-timeout.
Former cause: SourceClosure.close calls SourcePublication.reopenDatabase once, and the process exits if that fails.
"""

import os
import signal
import time

import pytest

from support.imports import ImportProcess, Source
from support.waiting import wait_until


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_source_restart_leaves_it_closed(cluster):
    with Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY)")
        certifier_pid = cluster.get_node("certifier-1")["pid"]
        with ImportProcess(cluster, source, "--cutover") as importer:
            importer.wait_for_output("Closing the source", 180)
            os.kill(certifier_pid, signal.SIGSTOP)
            try:
                wait_until(source.is_closed, 5, 0.05)
                source.stop_server("fast")
            finally:
                os.kill(certifier_pid, signal.SIGCONT)
            time.sleep(2)
            source.start_server()
            is_usable = wait_until(
                lambda: not source.is_closed() or "The cluster accepts writes" in importer.read_output(), 30)
            errors = [line for line in importer.read_output().splitlines() if line.startswith("lazyrep:")]
            assert is_usable, (
                f"the source is {'closed' if source.is_closed() else 'open'}; exit code "
                f"{importer.process.poll()}; {errors[:1]}")
