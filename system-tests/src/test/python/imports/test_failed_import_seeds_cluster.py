"""An import fails without printing a version, and the cluster then serves the imported data.

Trigger: the certifier is paused from the moment when the import submits its Seed command until the import exits. A TCP
  proxy between the import and the certifier detects that moment.
Expected: the cluster stays empty, or the import reports that the outcome is unknown.
Former cause: ClusterSeeder.seedCluster (cli/transfer) reports the timeout of BlockingReactor.callQuorum for
  Command.Seed as a plain failure, although the command has been submitted.
"""

import os
import re
import signal
import subprocess
import time

import pytest

from support.cluster import LAUNCHER
from support.imports import Source
from support.nodes import read_config
from support.proxy import ProxyGroup
from support.sql import execute_with_retry


class SeedDetector:
    """A socket that calls `on_seed` before it returns a short message with the id of a seed image."""

    def __init__(self, connection, upload_connections, on_seed):
        self.connection, self.upload_connections, self.on_seed = connection, upload_connections, on_seed

    def recv(self, byte_count):
        data = self.connection.recv(byte_count)
        if b"seed-" in data:
            if not self.upload_connections:
                self.upload_connections.append(self)
            elif self not in self.upload_connections:
                self.on_seed()
        return data


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_failed_import_seeds_cluster(cluster):
    with Source(cluster) as source:
        source.execute("CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
        certifier, upload_connections = cluster.get_node("certifier-1"), []

        def pause_certifier():
            os.kill(certifier["pid"], signal.SIGSTOP)

        def forward_bytes(origin, target, gate):
            is_request = origin.getsockname()[1] == proxy_port
            ProxyGroup.forward_bytes(SeedDetector(origin, upload_connections, pause_certifier) if is_request else origin,
                                     target, gate)

        proxies = ProxyGroup()
        proxies.forward_bytes = forward_bytes
        proxy_port = proxies.add_proxy(certifier["port"])
        config_path = f"{cluster.directory}/import.toml"
        with open(config_path, "w") as file:
            file.write(re.sub(rf"^port = {certifier['port']}$", f"port = {proxy_port}", read_config(cluster), flags=re.M))
        try:
            result = subprocess.run(
                [LAUNCHER, "import", "--config", config_path, "--from", source.uri, "--work-directory", cluster.work_directory],
                env=cluster.environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=170)
        finally:
            os.kill(certifier["pid"], signal.SIGCONT)
        print(result.stdout)
        time.sleep(8)
        rows, error = execute_with_retry(cluster, "SELECT to_regclass('seats') IS NOT NULL", 40)
        if error:
            raise RuntimeError(f"the cluster does not serve: {error}")
        is_reported = result.returncode == 0 or re.search(r"version \d|unknown|may have", result.stdout)
        assert bool(is_reported) or not rows[0][0], (
            f"exit_code={result.returncode} ({result.stdout.splitlines()[-1]}); the cluster has the table: {rows[0][0]}")
