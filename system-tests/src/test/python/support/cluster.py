"""A temporary local cluster, driven through `bin/lazyrep`."""

import contextlib
import glob
import json
import os
import pathlib
import re
import shutil
import subprocess
import tempfile

import psycopg2

from support.indexes import check_zone_probe
from support.ports import PortRange
from support.sql import call_with_retry, execute, retry_transaction
from support.waiting import wait_for_result

LAUNCHER = os.environ.get("LAZYREP_LAUNCHER") or str(pathlib.Path(__file__).resolve().parents[5] / "bin/lazyrep")
PASSWORD = "repro-password"
STATUS_ATTEMPT_COUNT = 5
# The optimizing compiler costs a short-lived node more CPU time than it saves.
QUICK_START_JAVA_OPTIONS = "-XX:TieredStopAtLevel=1"
# The defaults of a large machine, so that a test runs the same code on any number of cores.
PARALLELISM_SETTINGS = {"dispatcher.event_loops": 4, "postgres.max_apply_lanes": 8}


class Cluster:
    """Starts on entry. On exit it stops every node and deletes its files. Without `has_test_defaults`, the nodes have
    the product's own settings and JVM options, for a measurement."""

    def __init__(self, engine="postgres", replicas=2, certifiers=1, dispatchers=2, settings=None, java_options="-Xmx1g",
                 has_test_defaults=True):
        self.engine = engine
        self.replica_count = replicas
        self.may_have_zone_probe = False
        self.environment = dict(os.environ, LAZYREP_PASSWORD=PASSWORD)
        if has_test_defaults:
            self.environment["LAZYREP_JAVA_OPTIONS"] = \
                f"{os.environ.get('LAZYREP_JAVA_OPTIONS', '')} {QUICK_START_JAVA_OPTIONS} {java_options}"
            settings = PARALLELISM_SETTINGS | (settings or {})
        self.up_options = [f"--engine={engine}", f"--replicas={replicas}",
                           f"--certifiers={certifiers}", f"--dispatchers={dispatchers}"]
        self.up_options += [f"--set={key}={value}" for key, value in (settings or {}).items()]

    def __enter__(self):
        self.port_ranges = []
        self.port = self.reserve_port()
        self.up_options.append(f"--port={self.port}")
        self.work_directory = tempfile.mkdtemp(prefix="lazyrep-test-")
        os.chmod(self.work_directory, 0o755)
        self.directory = f"{self.work_directory}/cluster"
        try:
            self.prepare_start()
            self.run_command("cluster", "up", *self.up_options)
        except BaseException:
            self.remove_cluster()
            raise
        return self

    def prepare_start(self):
        """A hook for subclasses. It runs before the nodes start, when `port` and `work_directory` are known."""

    def __exit__(self, exception_type=None, *_):
        try:
            if exception_type is None and self.may_have_zone_probe:
                check_zone_probe(self)
        finally:
            self.remove_cluster()

    def remove_cluster(self):
        with contextlib.suppress(OSError, subprocess.TimeoutExpired):
            self.run_command("cluster", "down", check=False)
            with open(f"{self.directory}/lazyrep.toml") as file:
                cluster_id = re.search(r'^id = "(\w+)"', file.read(), re.M)[1]
            for path in glob.glob(f"/dev/shm/lazyrep-{cluster_id}-*"):
                os.remove(path)
        for port_range in self.port_ranges:
            port_range.close()
        if os.environ.get("KEEP_DIRECTORY"):
            print(f"kept {self.work_directory}")
        else:
            shutil.rmtree(self.work_directory, ignore_errors=True)

    def reserve_port(self):
        """Returns the first port of a new PortRange, which stays reserved until the cluster exits."""
        self.port_ranges.append(PortRange())
        return self.port_ranges[-1].base_port

    def run_command(self, *arguments, check=True, timeout=240):
        """Runs `lazyrep ARGUMENTS --dir DIR`, and returns the CompletedProcess."""
        self.may_have_zone_probe |= arguments[0] in ("restore", "import")
        result = subprocess.run([LAUNCHER, *arguments, "--dir", self.directory], env=self.environment,
                                text=True, capture_output=True, timeout=timeout)
        if check and result.returncode != 0:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result

    def get_connection_options(self, dispatcher=1, replica=None, **overrides):
        """Returns libpq options. `replica`, such as 2, fixes the session to that replica."""
        options = dict(host="127.0.0.1", port=self.port + dispatcher - 1, user="lazyrep", dbname="lazyrep",
                       password=PASSWORD, sslmode="disable", connect_timeout=20)
        if replica:
            options["options"] = f"-clazyrep.replica=replica-{replica}"
        return options | overrides

    def connect(self, dispatcher=1, replica=None, **overrides):
        """Returns a psycopg2 connection in autocommit mode: send BEGIN and COMMIT as SQL."""
        connection = psycopg2.connect(**self.get_connection_options(dispatcher, replica, **overrides))
        connection.autocommit = True
        return connection

    def execute(self, sql, parameters=None, **connection_options):
        """Runs `sql` on a new connection, and returns its rows."""
        with contextlib.closing(self.connect(**connection_options)) as connection:
            return execute(connection, sql, parameters)

    def connect_with_retry(self, **connection_options):
        """Repeats a failed login, for which psycopg2 reports no SQLSTATE."""
        return call_with_retry(lambda: self.connect(**connection_options), retryable_sqlstates=[None])

    def retry_transaction(self, sql, parameters=None, **connection_options):
        """Like `execute`, for a transaction whose retryable errors are not the subject of the test."""
        with contextlib.closing(self.connect_with_retry(**connection_options)) as connection:
            return retry_transaction(connection, sql, parameters)

    def wait_for_replica(self, replica):
        """Waits until dispatcher-1 can use `replica`, which can be later than that replica's own report."""
        self.retry_transaction("SELECT random()", replica=replica)

    def get_status(self):
        """Repeats `status` if a running node has missed that command's deadline of 2 s."""
        for _ in range(STATUS_ATTEMPT_COUNT):
            status = json.loads(self.run_command("status", "--json").stdout)
            if all(node["detail"] != "no reply" for node in status["nodes"]):
                break
        return status

    def get_committed_version(self):
        return wait_for_result(lambda: self.get_status()["committed_version"], "a committed version")

    def get_node(self, node_id):
        return next(node for node in self.get_status()["nodes"] if node["id"] == node_id)
