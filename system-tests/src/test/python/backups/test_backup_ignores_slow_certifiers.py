"""`backup` into a new directory fails if the certifiers need over 1 s to list their base backups.

Trigger: the log is truncated, and the certifier is paused for 2 s after the command has created its directory. A loaded
  machine with TLS showed it without any fault.
Expected: the command waits, as it does for 30 s before that step and for 60 s after it.
Former cause: BackupWriter.copyBase takes the result of ImageClient.collectOffers, which omits each node that has not
  answered within DESCRIBE_TIMEOUT, as proof that no base backup exists.
"""

import os
import signal
import subprocess
import time

import pytest

from support.backups import BACKUP_SETTINGS, grow_log, has_base_backup
from support.cluster import LAUNCHER
from support.waiting import wait_for_result


@pytest.mark.cluster(engine="embedded", dispatchers=1, settings=BACKUP_SETTINGS)
def test_backup_ignores_slow_certifiers(cluster):
    certifier = cluster.get_node("certifier-1")
    grow_log(cluster)
    wait_for_result(lambda: has_base_backup(certifier["http_port"]), "the truncation of the log")
    backup_directory = f"{cluster.work_directory}/backup"
    command = subprocess.Popen([LAUNCHER, "backup", "--dir", cluster.directory, "--to", backup_directory],
                               text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    while not os.path.exists(backup_directory) and command.poll() is None:
        time.sleep(0.0002)
    os.kill(certifier["pid"], signal.SIGSTOP)
    time.sleep(2)
    os.kill(certifier["pid"], signal.SIGCONT)
    output, _ = command.communicate(timeout=120)
    assert command.returncode == 0, f"backup exited with {command.returncode}: {output}"
