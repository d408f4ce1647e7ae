"""Tests of the scheduler and of the failure summary."""

import os
import pathlib
import sys

import pytest

from reports import MAX_SUMMARY_LINE_COUNT, Failure, format_failures, list_failures, read_test_cases
from scheduler import Task, run_tasks

CORES = sorted(os.sched_getaffinity(0))[:2]
PRINT_CORES = [sys.executable, "-c", "import os; print(sorted(os.sched_getaffinity(0)))"]
JAVA_REPORT = """<testsuite><testcase classname="io.lazyrep.SeatTest" name="sellsOnce" time="1.5">
<error type="java.lang.AssertionError" message="seed 1 failed">java.lang.AssertionError: seed 1 failed
  at io.lazyrep.SeatTest.sellsOnce(SeatTest.java:7)
Caused by: java.sql.SQLException: 40001</error></testcase></testsuite>"""


def run_script(directory, script, **options):
    [result] = run_tasks([Task("script", ["bash", "-c", script], 1, directory, **options)], CORES)
    return result


def summarize_result(result):
    return format_failures(list_failures(result, read_test_cases(result)))


@pytest.mark.skipif(len(CORES) < 2, reason="it needs two cores")
def test_concurrent_tasks_have_distinct_cores(tmp_path):
    tasks = [Task(name, PRINT_CORES, core_count, tmp_path / name) for name, core_count in (("a", 1), ("b", 1), ("c", 64))]
    outputs = {result.task.name: result.task.log_path.read_text().strip() for result in run_tasks(tasks, CORES)}
    assert outputs == {"a": str(CORES[:1]), "b": str(CORES[1:]), "c": str(CORES)}


def test_detached_process_is_measured_and_killed(tmp_path):
    program = "import time\nwhile time.process_time() < 0.5: pass\nprint(flush=True); time.sleep(600)"
    result = run_script(tmp_path, f"read -r < <(setsid {sys.executable} -c '{program}' & echo $! >&2)")
    assert result.exit_code == 0
    assert result.cpu_seconds >= 0.4
    assert not pathlib.Path("/proc", result.task.log_path.read_text().strip()).exists()


def test_timeout_fails_the_task(tmp_path):
    assert summarize_result(run_script(tmp_path, "sleep 600", timeout_seconds=0.1)) == ["FAILED script: timeout"]


def test_failure_without_report_shows_the_log(tmp_path):
    assert summarize_result(run_script(tmp_path, "echo broken; exit 3")) == ["FAILED script: exit code 3", "    broken"]


def test_failed_test_shows_message_cause_and_line(tmp_path):
    (tmp_path / "TEST-SeatTest.xml").write_text(JAVA_REPORT)
    assert summarize_result(run_script(tmp_path, "true")) == [
        "FAILED script: SeatTest.sellsOnce", "    java.lang.AssertionError seed 1 failed",
        "    Caused by: java.sql.SQLException: 40001", "    at io.lazyrep.SeatTest.sellsOnce(SeatTest.java:7)"]


def test_property_test_is_reported_with_its_package(tmp_path):
    (tmp_path / "TEST-FuzzTest.xml").write_text(
        '<testsuite name="io.lazyrep.FuzzTest"><testcase classname="FuzzTest" name="decodes"/></testsuite>')
    assert [case.class_name for case in read_test_cases(run_script(tmp_path, "true"))] == ["io.lazyrep.FuzzTest"]


def test_summary_is_bounded_and_names_every_failure():
    lines = format_failures([Failure(f"task-{index}", ["detail"] * 100) for index in range(20)])
    assert len(lines) <= MAX_SUMMARY_LINE_COUNT
    assert sum(line.startswith("FAILED") for line in lines) == 20
