"""Damaged, full, stalled and unreadable disks."""

import contextlib
import os
import subprocess

from support.nodes import get_data_directory, get_process_id, kill_nodes

# While FAULT_DIRECTORY/stall-PID exists, each sync of that process and of its children blocks. While
# FAULT_DIRECTORY/slow-PID exists, each such sync takes as many more milliseconds as that file has bytes. While
# FAULT_DIRECTORY/unreadable-PID is a link to a file, each pread of that file fails with EIO.
DISK_FAULT_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int find_fault(const char *name, int process_id, struct stat *status) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s-%d", FAULT_DIRECTORY, name, process_id);
  return stat(path, status) == 0;
}

static void wait_while_stalled(void) {
  struct stat status;
  while (find_fault("stall", getpid(), &status) || find_fault("stall", getppid(), &status)) usleep(50000);
  if (find_fault("slow", getpid(), &status) || find_fault("slow", getppid(), &status)) usleep(1000 * status.st_size);
}

int fsync(int descriptor) { wait_while_stalled(); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { wait_while_stalled(); return syscall(SYS_fdatasync, descriptor); }

ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
  struct stat target, actual;
  if (find_fault("unreadable", getpid(), &target) && fstat(descriptor, &actual) == 0
      && actual.st_dev == target.st_dev && actual.st_ino == target.st_ino) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
"""


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))


@contextlib.contextmanager
def mount_small_disk(cluster, node_id, size_mb):
    """Restarts the node with its data directory on a tmpfs of `size_mb`. Requires root."""
    directory = get_data_directory(cluster, node_id)
    cluster.run_command("cluster", "stop-node", node_id)
    os.rename(directory, f"{directory}.original")
    os.mkdir(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mb}m,mode=755", "tmpfs", directory], check=True)
    try:
        subprocess.run(["cp", "-aT", f"{directory}.original", directory], check=True)
        cluster.run_command("cluster", "up")
        yield
    finally:
        cluster.run_command("cluster", "down", check=False)
        # A process of the stopped server can still have a file open.
        subprocess.run(["umount", "--lazy", directory], check=True)


def fill_disk(cluster, node_id):
    """Fills the tmpfs of `mount_small_disk`, and returns the path of the file that takes the space."""
    directory = get_data_directory(cluster, node_id)
    if not os.path.ismount(directory):
        raise RuntimeError(f"{directory} is not a mount point")
    path = f"{directory}/filler"
    with contextlib.suppress(OSError), open(path, "ab", buffering=0) as file:
        while True:
            file.write(bytes(1 << 20))
    return path


def build_disk_fault_library(cluster):
    """Compiles DISK_FAULT_SOURCE, and returns the path for LD_PRELOAD. Requires gcc."""
    library_path = f"{cluster.work_directory}/disk_faults.so"
    subprocess.run(["gcc", "-shared", "-fPIC", f'-DFAULT_DIRECTORY="{cluster.work_directory}"', "-o", library_path,
                    "-x", "c", "-"], input=DISK_FAULT_SOURCE, text=True, check=True)
    return library_path


def enable_disk_faults(cluster, *node_ids):
    """Restarts the nodes with the library of DISK_FAULT_SOURCE preloaded."""
    library_path = build_disk_fault_library(cluster)
    kill_nodes(cluster, *node_ids)
    cluster.environment["LD_PRELOAD"] = library_path
    cluster.run_command("cluster", "up")
    del cluster.environment["LD_PRELOAD"]


def get_fault_path(cluster, node_id, fault_name):
    return f"{cluster.work_directory}/{fault_name}-{get_process_id(cluster, node_id)}"
