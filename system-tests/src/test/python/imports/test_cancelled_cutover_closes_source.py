"""A cutover that the operator has cancelled closes the source later.

Trigger: `import --cutover` waits because a replica is paused, and the operator terminates that command while the source
  is still open. The replica continues 10 s later.
Expected: the request ends with its command, so the source stays open and the import keeps following it.
Former cause: Cutover.followUntilCutover reads CutoverRequest.isPending once. Cutover.prepareCutover then waits for up
  to 60 s, and Cutover.cutOver does not read it again before SourceClosure.closeSource or makePermanent.
"""

import os
import signal
import time

import pytest

from support.imports import ImportProcess, Source
from support.waiting import wait_until


@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_cancelled_cutover_closes_source(cluster):
    with Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY)")
        with ImportProcess(cluster, source, "--online") as importer:
            importer.wait_until_following()
            replica_pid = cluster.get_node("replica-2")["pid"]
            os.kill(replica_pid, signal.SIGSTOP)
            try:
                with ImportProcess(cluster, source, "--cutover") as cutover:
                    cutover.wait_for_output("Waiting for the running import")
                    time.sleep(5)
                    cutover.process.terminate()
                    cutover.wait_for_exit()
                if source.is_closed():
                    return
                time.sleep(10)
            finally:
                os.kill(replica_pid, signal.SIGCONT)
            if not wait_until(source.is_closed, 30):
                return
            is_reopened = wait_until(lambda: not source.is_closed(), 15)
            pytest.fail("the source was closed more than 10 s after the --cutover command had ended, and "
                        + ("opened again" if is_reopened else "stays closed"))
