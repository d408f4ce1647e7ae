"""Runs `bench on-sale` against a cluster in the background."""

import json
import pathlib
import re
import shlex
import subprocess
import time

from support.cluster import LAUNCHER

# A new driver process is cold too.
WARMUP_SECONDS = 12


class Driver:
    """A process that runs until the block ends or its report has been read."""

    def __init__(self, cluster, options, *arguments):
        self.report_path = pathlib.Path(cluster.work_directory, "report.json")
        self.progress_path = pathlib.Path(cluster.work_directory, "progress")
        self.origin = None
        command = [LAUNCHER, "bench", "on-sale", "--dir", cluster.directory, "--skip-load", "--json",
                   "--limit-ms", options.limit_ms, *shlex.split(options.bench_options), *arguments]
        with open(self.report_path, "w") as report, open(self.progress_path, "w") as progress:
            self.process = subprocess.Popen(list(map(str, command)), stdout=report, stderr=progress, start_new_session=True)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def create_exit_error(self):
        return RuntimeError(f"the driver exited with {self.process.returncode}:\n{self.progress_path.read_text()}")

    def wait_for_progress(self, pattern):
        while not re.search(pattern, self.progress_path.read_text(), re.M):
            if self.process.poll() is not None:
                raise self.create_exit_error()
            time.sleep(0.02)

    def wait_for_first_second(self):
        """Returns at the end of the first measured second, from whose start `sleep_until` then counts."""
        self.wait_for_progress(r"^ +1 s:")
        self.origin = time.monotonic() - 1

    def sleep_until(self, second):
        """Returns by how many seconds the caller is late."""
        remaining_seconds = self.origin + second - time.monotonic()
        time.sleep(max(0, remaining_seconds))
        return max(0, -remaining_seconds)

    def read_report(self):
        """Waits for the end of the run. Raises an error if the driver has found an anomaly."""
        if self.process.wait() > 1:
            raise self.create_exit_error()
        report = json.loads(self.report_path.read_text())
        if report["anomalies"]:
            raise RuntimeError(f"the driver found anomalies: {report['anomalies']}")
        return report


def run_driver(cluster, options, *arguments):
    with Driver(cluster, options, *arguments) as driver:
        return driver.read_report()
