"""The source opens again if `import --cutover` ends while the source is closed.

The certifier is paused, so that the cutover cannot complete first.
"""

import os
import signal

import pytest

from support.imports import ImportProcess, Source
from support.waiting import wait_until


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_request_ends_while_source_is_closed(cluster):
    with Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY)")
        certifier_pid = cluster.get_node("certifier-1")["pid"]
        with ImportProcess(cluster, source, "--online", "--cutover-timeout=120") as importer:
            importer.wait_until_following()
            with ImportProcess(cluster, source, "--cutover") as cutover:
                importer.wait_for_output("Closing the source")
                os.kill(certifier_pid, signal.SIGSTOP)
                try:
                    if not wait_until(source.is_closed, 10, 0.05):
                        raise RuntimeError(f"the source was not closed: {importer.read_output()}")
                    cutover.process.kill()
                    is_reopened = bool(wait_until(lambda: not source.is_closed(), 15))
                finally:
                    os.kill(certifier_pid, signal.SIGCONT)
            assert is_reopened, f"is_reopened={is_reopened}"
