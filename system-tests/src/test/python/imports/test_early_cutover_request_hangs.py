"""`import --cutover` waits forever if it starts just after `import --online`.

Trigger: a script starts `--online` in the background and then `--cutover`, which arrives while the first command still
  connects to the cluster. This script pauses the certifier meanwhile, to make that order certain.
Expected: the import cuts over once it has caught up, or the second command fails.
Former cause: OnlineImport.startImport calls ImportDirectory.deleteContents, which unlinks the request file that
  CutoverRequest.waitForCutover has locked and keeps polling.
"""

import glob
import os
import signal
import time

import pytest

from support.imports import ImportProcess, Source
from support.waiting import wait_until

TIMEOUT_OPTION = "--cutover-timeout=30"


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_early_cutover_request_hangs(cluster):
    with Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY)")
        certifier_pid = cluster.get_node("certifier-1")["pid"]
        with ImportProcess(cluster, source, "--online", TIMEOUT_OPTION) as importer:
            wait_until(lambda: glob.glob(f"{cluster.work_directory}/lazyrep-import-*/lock"), 60, 0.01)
            os.kill(certifier_pid, signal.SIGSTOP)
            time.sleep(0.2)
            with ImportProcess(cluster, source, "--cutover", TIMEOUT_OPTION) as cutover:
                try:
                    cutover.wait_for_output("Waiting for the running import")
                finally:
                    os.kill(certifier_pid, signal.SIGCONT)
                importer.wait_until_following()
                if wait_until(lambda: cutover.process.poll() is not None, 40):
                    return
                pytest.fail(f"--cutover still waits; the import prints {importer.read_output().splitlines()[-1]!r}")
