"""Runs each regression script of this directory as a pytest test. CONTRIBUTING.md has the commands.

`expected-failures/SCRIPT.txt` marks an open bug. It holds a regular expression for the last line with which the
script reports that bug. Any other failure fails the test. A pass does not, because several bugs are races.
"""

import os
import pathlib
import re
import subprocess
import sys

import pytest

DIRECTORY = pathlib.Path(__file__).resolve().parent
MARKER_DIRECTORY = DIRECTORY / "expected-failures"
LAUNCHER = DIRECTORY.parents[3] / "bin" / "lazyrep"
SCRIPT_NAMES = sorted(path.stem for path in DIRECTORY.glob("*.py")
                      if re.search(r"^\s*run_reproducer\(", path.read_text(), re.M))
# Above the ports of the Java tests, and for up to 30 workers below Linux's ephemeral ports.
FIRST_PORT = int(os.environ.get("LAZYREP_TEST_PORT", 20_000))
PORTS_PER_WORKER = 400
TIMEOUT_SECONDS = 480


class KnownBugError(Exception):
    """A script has reported the failure that its marker describes."""


def create_parameter(name):
    is_open = (MARKER_DIRECTORY / f"{name}.txt").exists()
    return pytest.param(name, marks=pytest.mark.xfail(is_open, raises=KnownBugError, reason="known issue"))


def run_script(name, log_path):
    """Returns the exit code of the script `name`, whose output goes to `log_path`."""
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    port = FIRST_PORT + worker_index * PORTS_PER_WORKER
    with log_path.open("w") as log, subprocess.Popen(
            [sys.executable, "-B", DIRECTORY / f"{name}.py", LAUNCHER, str(port)],
            stdin=subprocess.DEVNULL, stdout=log, stderr=subprocess.STDOUT) as process:
        try:
            return process.wait(TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            # On SIGTERM the script stops its cluster and exits with 2.
            process.terminate()
            return process.wait()


@pytest.mark.parametrize("name", [create_parameter(name) for name in SCRIPT_NAMES])
def test_script(name, tmp_path):
    log_path = tmp_path / "output.log"
    exit_code = run_script(name, log_path)
    output = log_path.read_text(errors="replace")
    marker_path = MARKER_DIRECTORY / f"{name}.txt"
    if exit_code == 1 and marker_path.exists() and re.search(f"^{marker_path.read_text().strip()}", output, re.M):
        raise KnownBugError(output)
    if exit_code != 0:
        pytest.fail(f"exit code {exit_code}\n{output}", pytrace=False)


def test_each_marker_has_a_script():
    assert {path.stem for path in MARKER_DIRECTORY.glob("*.txt")} <= set(SCRIPT_NAMES)
