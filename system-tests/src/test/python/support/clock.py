"""A cluster whose PostgreSQL server reads its wall clock through libfaketime."""

import contextlib
import pathlib
import tempfile

from support.cluster import Cluster
from support.replicas import write_postgres_wrapper
from support.sql import execute
from support.waiting import wait_for_result

FAKETIME_COMMANDS = """
export LD_PRELOAD='/usr/$LIB/faketime/libfaketime.so.1' FAKETIME_TIMESTAMP_FILE='{clock_path}'
export FAKETIME_NO_CACHE=1 FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1
"""
# A session-level lock call cannot be repeated, so the second call waits in the backend.
WAIT_SQL = "SELECT pg_advisory_lock_shared(2), pg_advisory_xact_lock({key}), current_setting('application_name')"
COUNT_WAITERS_SQL = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"


def set_clock_offset(clock_path, offset_seconds):
    temporary_path = clock_path.with_suffix(".new")
    temporary_path.write_text(f"{offset_seconds:+d}\n")
    temporary_path.chmod(0o644)
    temporary_path.replace(clock_path)


@contextlib.contextmanager
def create_cluster_with_clock():
    """Yields the cluster and the `clock_path` for `step_clock_back`."""
    with tempfile.TemporaryDirectory() as directory_name:
        directory = pathlib.Path(directory_name)
        clock_path = directory / "clock"
        set_clock_offset(clock_path, 0)
        write_postgres_wrapper(directory, FAKETIME_COMMANDS.format(clock_path=clock_path))
        with Cluster(replicas=1, dispatchers=1, settings={"postgres.bin_directory": directory}) as cluster:
            yield cluster, clock_path


def step_clock_back(clock_path, connection):
    """Subtracts an hour, and waits until `connection` sees it."""
    [(old_time,)] = execute(connection, "SELECT clock_timestamp()")
    set_clock_offset(clock_path, -3600)
    wait_for_result(lambda: execute(connection, "SELECT clock_timestamp()")[0][0] < old_time, "the clock step")
