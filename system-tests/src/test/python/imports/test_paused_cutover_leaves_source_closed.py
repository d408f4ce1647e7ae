"""The source opens itself if the import is unreachable during a cutover, which then cannot complete.

Trigger: the import is paused while the source is closed, so its connections stay open, as after the loss of its host.
  The certifier is paused too, so that the cutover cannot complete first.
"""

import os
import signal

import pytest

from support.imports import ImportProcess, Source
from support.waiting import wait_until


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_paused_cutover_leaves_source_closed(cluster):
    with Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY)")
        certifier_pid = cluster.get_node("certifier-1")["pid"]
        with ImportProcess(cluster, source, "--cutover") as importer:
            importer.wait_for_output("Closing the source", 180)
            os.kill(certifier_pid, signal.SIGSTOP)
            try:
                wait_until(source.is_closed, 10, 0.05)
                importer.process.send_signal(signal.SIGSTOP)
                if not wait_until(lambda: not source.is_closed(), 60):
                    pytest.fail("the source has stayed closed for 60 s")
            finally:
                os.kill(certifier_pid, signal.SIGCONT)
                importer.process.send_signal(signal.SIGCONT)
            exit_code = importer.wait_for_exit()
            assert exit_code == 1 and not source.is_closed(), f"exit code {exit_code}: {importer.read_output()[-400:]}"
