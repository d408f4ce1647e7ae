"""A disk quota that is exhausted for a moment on one replica leaves every index valid.

Trigger: the disk of one replica is full, and its file system reports that as EDQUOT instead of ENOSPC, as it does for a
quota. An applied row then fits into its table, but needs a new page in a partial unique index.

Former causes: PostgreSQL gives XX000 for each errno that it does not list, and the applier blamed the index for every error
that was not a known one of the server. Writes under the invalid index were not refused, so a seat was held twice.
"""

import contextlib
import errno
import os
import pathlib
import subprocess
import tempfile
import time

import psycopg2.errors

from support.cluster import Cluster
from support.nodes import get_data_directory
from support.replicas import write_postgres_wrapper
from support.sql import execute_with_retry

# While FAULT_PATH is a link to the working directory of a process, each write that needs a new block fails.
FULL_DISK_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite(int descriptor, const void *buffer, size_t size, off_t offset) {
  struct stat target, directory, file;
  if (stat(FAULT_PATH, &target) == 0 && stat(".", &directory) == 0 && directory.st_ino == target.st_ino
      && fstat(descriptor, &file) == 0 && offset + size > (file.st_size + 4095) / 4096 * 4096) {
    errno = ERROR_NUMBER;
    return -1;
  }
  return syscall(SYS_pwrite64, descriptor, buffer, size, offset);
}
"""
FAULT_SECONDS = 5
CREATE_TABLE = """CREATE TABLE holds (id int PRIMARY KEY, fan text, seat text, is_active boolean);
    CREATE INDEX holds_fan ON holds (fan); CREATE UNIQUE INDEX holds_active_seat ON holds (seat) WHERE is_active"""
INSERT_ROWS = "INSERT INTO holds SELECT id, %s || id, %s || id, true FROM generate_series(%s, %s, %s) id"
LIST_INVALID_INDEXES = "SELECT indexrelid::regclass::text, random() FROM pg_index WHERE NOT indisvalid ORDER BY 1"
LIST_HOLDERS = "SELECT fan, random() FROM holds WHERE seat = 'a1' AND is_active ORDER BY 1"


def read_names(cluster, sql, replica):
    """The volatile second column keeps the dispatcher from using a cached result."""
    return [name for name, _ in cluster.retry_transaction(sql, replica=replica)]


def check_recovery(error_number):
    with contextlib.ExitStack() as stack:
        bin_directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
        fault_path = bin_directory / "full"
        write_postgres_wrapper(bin_directory)
        subprocess.run(["gcc", "-shared", "-fPIC", f'-DFAULT_PATH="{fault_path}"', f"-DERROR_NUMBER={error_number}", "-o",
                        bin_directory / "disk_faults.so", "-x", "c", "-"], input=FULL_DISK_SOURCE, text=True, check=True)
        settings = {"postgres.bin_directory": bin_directory, "postgres.shared_buffers_mb": 32}
        cluster = stack.enter_context(Cluster(dispatchers=1, settings=settings))
        cluster.retry_transaction(CREATE_TABLE)
        cluster.retry_transaction(INSERT_ROWS, ("a", "a", 1, 4000, 1))
        cluster.retry_transaction("SELECT count(*), random() FROM holds", replica=1)
        # As in any table with deletions, the heap has free space.
        cluster.retry_transaction("DELETE FROM holds WHERE id % 2 = 0")
        cluster.retry_transaction("SELECT count(*), random() FROM holds", replica=1)
        cluster.retry_transaction("VACUUM holds")

        os.symlink(f"{get_data_directory(cluster, 'replica-1')}/engine/data", fault_path)
        cluster.retry_transaction(INSERT_ROWS, ("b", "b", 2, 2000, 2), replica=2)
        time.sleep(FAULT_SECONDS)
        fault_path.unlink()

        rows, error = execute_with_retry(cluster, "SELECT count(*), random() >= 0 FROM holds", 60, replica=1)
        assert rows == [(3000, True)], f"replica-1 has not returned: {error}"
        with contextlib.suppress(psycopg2.errors.UniqueViolation, psycopg2.errors.FeatureNotSupported):
            cluster.retry_transaction("INSERT INTO holds VALUES (7000, 'second fan', 'a1', true)", replica=1)

        holders = {replica: read_names(cluster, LIST_HOLDERS, replica) for replica in (1, 2)}
        invalid_indexes = {replica: read_names(cluster, LIST_INVALID_INDEXES, replica) for replica in (1, 2)}
        assert holders == {1: ["a1"], 2: ["a1"]} and not any(invalid_indexes.values()), (
            f"by replica, seat a1 has the active holders {holders}, and these indexes are invalid: {invalid_indexes}; "
            f"verify exits with {cluster.run_command('verify', '--no-rebuild', check=False).returncode}")


def test_index_stays_unique_after_exhausted_quota():
    check_recovery(errno.EDQUOT)


def test_control_index_stays_unique_after_full_file_system():
    check_recovery(errno.ENOSPC)
