"""After SIGKILL during a cutover, the source stays closed until the command is repeated or aborted.

Trigger: the import is killed while the source is closed. This script pauses the certifier to make the timing certain.
Former cause: the closure is stored in the source, and only the importer reverts it.
"""

import os
import signal

import pytest

from support.imports import ImportProcess, Source
from support.waiting import wait_until


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_killed_cutover_leaves_source_closed(cluster):
    with Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY)")
        certifier_pid = cluster.get_node("certifier-1")["pid"]
        with ImportProcess(cluster, source, "--cutover") as importer:
            importer.wait_for_output("Closing the source", 180)
            os.kill(certifier_pid, signal.SIGSTOP)
            try:
                wait_until(source.is_closed, 5, 0.05)
                importer.process.kill()
                is_usable = wait_until(
                    lambda: not source.is_closed() or "The cluster accepts writes" in importer.read_output(), 20)
            finally:
                os.kill(certifier_pid, signal.SIGCONT)
            assert is_usable, f"{'one' if is_usable else 'no'} database accepts writes; exit code {importer.process.poll()}"
