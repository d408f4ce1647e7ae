#!/usr/bin/python3
"""After SIGKILL during a cutover, the source stays closed until the command is repeated or aborted.

Class: other broken promise (outage of the source). Promise: O28.
Trigger: the import is killed while the source is closed. This script pauses the certifier to make the timing certain.
Cause: the closure is stored in the source, and only the importer reverts it.
Control: the import keeps running, and its cutover times out.
"""

import os
import signal

from adoption_support import ImportProcess, Source
from harness import Cluster, run_reproducer, wait_until


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY)")
        certifier_pid = cluster.get_node("certifier-1")["pid"]
        with ImportProcess(cluster, source, "--cutover") as importer:
            importer.wait_for_output("Closing the source", 180)
            os.kill(certifier_pid, signal.SIGSTOP)
            try:
                wait_until(source.is_closed, 5, 0.05)
                if not is_control:
                    importer.process.kill()
                is_usable = wait_until(
                    lambda: not source.is_closed() or "The cluster accepts writes" in importer.read_output(), 20)
            finally:
                os.kill(certifier_pid, signal.SIGCONT)
            return is_usable, f"{'one' if is_usable else 'no'} database accepts writes; exit code {importer.process.poll()}"


run_reproducer(reproduce)
