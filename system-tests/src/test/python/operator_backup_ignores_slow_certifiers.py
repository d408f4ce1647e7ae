#!/usr/bin/python3
"""`backup` into a new directory fails if the certifiers need over 1 s to list their base backups.

Class: other broken promise (no backup is written). Promises: O19, docs/import-and-backup.md: "A new directory starts
  at the certifiers' latest base backup".
Trigger: the log is truncated, and the certifier is paused for 2 s after the command has created its directory. A loaded
  machine with TLS showed it without any fault. The control omits the pause.
Expected: the command waits, as it does for 30 s before that step and for 60 s after it.
Actual: exit code 1, "cannot extend DIR, because the log starts at version N, after version 0; back up to a new directory".
Cause: BackupWriter.copyBase takes the result of ImageClient.collectOffers, which omits each node that has not answered
  within DESCRIBE_TIMEOUT, as proof that no base backup exists.
"""

import os
import signal
import subprocess
import time

from harness import Cluster, run_reproducer, wait_for_result
from operator_support import BACKUP_SETTINGS, grow_log, has_base_backup


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, engine="embedded", dispatchers=1, settings=BACKUP_SETTINGS) as cluster:
        certifier = cluster.get_node("certifier-1")
        grow_log(cluster)
        wait_for_result(lambda: has_base_backup(certifier["http_port"]), "the truncation of the log")
        backup_directory = f"{cluster.work_directory}/backup"
        command = subprocess.Popen([launcher, "backup", "--dir", cluster.directory, "--to", backup_directory],
                                   text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        while not os.path.exists(backup_directory) and command.poll() is None:
            time.sleep(0.0002)
        if not is_control:
            os.kill(certifier["pid"], signal.SIGSTOP)
            time.sleep(2)
            os.kill(certifier["pid"], signal.SIGCONT)
        output, _ = command.communicate(timeout=120)
        return command.returncode == 0, f"backup exited with {command.returncode}: {output}"


run_reproducer(reproduce)
