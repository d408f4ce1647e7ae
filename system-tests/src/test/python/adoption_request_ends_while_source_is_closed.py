#!/usr/bin/python3
"""The source opens again if `import --cutover` ends while the source is closed.

The certifier is paused, so that the cutover cannot complete first. The control does not end the command.
"""

import os
import signal

from adoption_support import ImportProcess, Source
from harness import Cluster, run_reproducer, wait_until


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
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
                    if not is_control:
                        cutover.process.kill()
                    is_reopened = bool(wait_until(lambda: not source.is_closed(), 15))
                finally:
                    os.kill(certifier_pid, signal.SIGCONT)
            return is_reopened != is_control, f"is_reopened={is_reopened}"


run_reproducer(reproduce)
