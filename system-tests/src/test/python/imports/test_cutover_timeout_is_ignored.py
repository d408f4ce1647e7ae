"""`import --cutover --cutover-timeout N` ignores N if the import runs in another process, as documented.

Trigger: `--online` runs with a timeout of 300 s. The operator cuts over with `--cutover-timeout 5`, and the certifier
  is paused for up to 20 s once the source is closed.
Expected: the source opens again after 5 s and the command exits with 1, or it rejects the option.
Former cause: OnlineImport.runImport calls CutoverRequest.waitForCutover without cutoverTimeout, and the request file
  has no field for it.
"""

import os
import signal

import pytest

from support.imports import ImportProcess, Source
from support.waiting import wait_until

TIMEOUT_OPTION = "--cutover-timeout=5"
IMPORT_TIMEOUT_OPTION = "--cutover-timeout=300"
# Below the 30 s after which the import gives up on the certifier, which opens the source too.
PAUSE_SECONDS = 20


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_cutover_timeout_is_ignored(cluster):
    with Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY)")
        with ImportProcess(cluster, source, "--online", IMPORT_TIMEOUT_OPTION) as importer:
            importer.wait_until_following()
            certifier_pid = cluster.get_node("certifier-1")["pid"]
            with ImportProcess(cluster, source, "--cutover", TIMEOUT_OPTION) as cutover:
                wait_until(lambda: "Closing the source" in importer.read_output()
                           or cutover.process.poll() is not None, 90, 0.002)
                if cutover.process.poll():
                    assert not source.is_closed(), f"the cutover was refused: {cutover.read_output()}"
                    return
                os.kill(certifier_pid, signal.SIGSTOP)
                try:
                    if not wait_until(source.is_closed, 10, 0.05):
                        raise RuntimeError(f"the source was not closed: {importer.read_output()}")
                    is_reopened = wait_until(lambda: not source.is_closed(), PAUSE_SECONDS)
                finally:
                    os.kill(certifier_pid, signal.SIGCONT)
                assert is_reopened, (
                    f"{PAUSE_SECONDS} s into a cutover with {TIMEOUT_OPTION}, the source was "
                    f"{'open' if is_reopened else 'closed'}; exit code {cutover.wait_for_exit()}")
