"""Finds and pauses processes, in order to force a race."""

import contextlib
import glob
import os
import signal
import threading
import time

from support.sql import execute, execute_until_error


def read_file(path):
    with open(path) as file:
        return file.read()


def list_open_files(pid):
    paths = []
    for link in glob.glob(f"/proc/{pid}/fd/*"):
        with contextlib.suppress(OSError):
            paths.append(os.readlink(link))
    return paths


def list_process_tree(root_pid):
    process_ids = [root_pid]
    for pid in process_ids:
        for path in glob.glob(f"/proc/{pid}/task/*/children"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                process_ids += map(int, read_file(path).split())
    return process_ids


def list_backend_pids(root_pid, table_path, is_agent):
    """Returns the agent's or the clients' backends below the process `root_pid` that have opened `table_path`."""
    backend_pids = []
    for pid in list_process_tree(root_pid):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            title = read_file(f"/proc/{pid}/cmdline")
            # The checkpointer and autovacuum also open the file, but have no client address in their titles.
            if "[local]" in title and is_agent == ("lazyrep_agent" in title) \
                    and any(path.endswith(table_path) for path in list_open_files(pid)):
                backend_pids.append(pid)
    return backend_pids


def find_backend_pid(cluster, replica, table_path, is_agent):
    """Returns the process id of the agent's or a client's backend on `replica` that has opened `table_path`."""
    if backend_pids := list_backend_pids(cluster.get_node(f"replica-{replica}")["engine_pid"], table_path, is_agent):
        return backend_pids[0]
    raise RuntimeError(f"no backend with is_agent={is_agent} on replica-{replica} has opened {table_path}")


def find_applier_pid(cluster, replica):
    """Returns the process id of the PostgreSQL backend that applies writesets on `replica`."""
    with contextlib.closing(cluster.connect(replica=replica)) as connection:
        execute(connection, "CREATE TABLE IF NOT EXISTS applier_probe (value int)")
        execute(connection, "INSERT INTO applier_probe VALUES (1)")
        # Reading the table waits until the replica has applied the row.
        [(table_path,)] = execute(connection, "SELECT pg_relation_filepath(tableoid) FROM applier_probe LIMIT 1")
    # Among the agent's permanent backends, only the applier has opened the table's file.
    return find_backend_pid(cluster, replica, table_path, is_agent=True)


@contextlib.contextmanager
def pause_process(pid, max_seconds):
    """Stops `pid` until the block ends, or for `max_seconds` if that is sooner."""
    timer = threading.Timer(max_seconds, os.kill, (pid, signal.SIGCONT))
    os.kill(pid, signal.SIGSTOP)
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
        os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def pause_processes(process_ids):
    send_signal(process_ids, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(process_ids, signal.SIGCONT)


def send_signal(process_ids, signal_number):
    """Skips the processes that have exited."""
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal_number)


def commit_concurrently(cluster, connections, interval_seconds=0.3):
    """Sends COMMIT on `connections` in order while certifier-1 is paused, so that no origin has applied
    the other commits. Returns None or the error for each."""
    errors = [None] * len(connections)

    def commit_transaction(index):
        errors[index] = execute_until_error(connections[index], "COMMIT")

    threads = [threading.Thread(target=commit_transaction, args=(index,)) for index in range(len(connections))]
    with open(f"{cluster.directory}/run/certifier-1.pid") as file:
        process_id = int(file.read())
    os.kill(process_id, signal.SIGSTOP)
    try:
        for thread in threads:
            thread.start()
            time.sleep(interval_seconds)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal.SIGCONT)
    for thread in threads:
        thread.join()
    return errors
