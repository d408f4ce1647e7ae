"""Builds the project, and runs the linters and all tests. The logs and reports go to target/ci."""

import argparse
import collections
import csv
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Sequence

from reports import Failure, TestCase, format_failures, list_failures, read_test_cases
from scheduler import Result, Task, run_tasks
from tasks import OUTPUT_DIRECTORY, RELEASE_DIRECTORY, create_build_task, create_class_archive_task, list_tasks, list_test_classes

# A copy of an earlier run's tasks.tsv. It only orders the queue, and a task that it lacks starts early.
DURATIONS_PATH = pathlib.Path(__file__).with_name("durations.tsv")
DEFAULT_DURATION_SECONDS = 200
TASK_COLUMNS = ["task", "cores", "wall_seconds", "cpu_seconds"]


def sort_longest_first(tasks: Iterable[Task]) -> list[Task]:
    with DURATIONS_PATH.open() as file:
        durations = {row["task"]: float(row["wall_seconds"]) for row in csv.DictReader(file, delimiter="\t")}
    return sorted(tasks, key=lambda task: (-durations.get(task.name, DEFAULT_DURATION_SECONDS), -task.core_count))


def write_table(name: str, columns: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    with (OUTPUT_DIRECTORY / name).open("w") as file:
        csv.writer(file, delimiter="\t", lineterminator="\n").writerows([columns, *sorted(rows)])


def build_release(cores: set[int]) -> list[Failure]:
    [result] = run_tasks([create_build_task(len(cores))], cores)
    print(f"The build took {result.wall_seconds:.0f} s.")
    if result.exit_code == 0:
        archive_path = max(pathlib.Path("cli/target").glob("lazyrep-*.tar.gz"), key=os.path.getmtime)
        RELEASE_DIRECTORY.mkdir()
        subprocess.run(["tar", "-xzf", archive_path, "-C", RELEASE_DIRECTORY, "--strip-components=1"], check=True)
        [result] = run_tasks([create_class_archive_task(len(cores))], cores)
        print(f"The class archive took {result.wall_seconds:.0f} s.")
    return list_failures(result, [])


def run_queue(tasks: Sequence[Task], cores: set[int]) -> tuple[list[TestCase], list[Failure]]:
    """Prints a line for each task, and writes tasks.tsv and tests.tsv."""
    results: list[tuple[Result, list[TestCase]]] = []
    failures = []
    for result in run_tasks(tasks, cores):
        cases = read_test_cases(result)
        results.append((result, cases))
        task_failures = list_failures(result, cases)
        failures += task_failures
        print(f"[{len(results)}/{len(tasks)}] {result.wall_seconds:4.0f} s, CPU {result.cpu_seconds:4.0f} s: {result.task.name}",
              *format_failures(task_failures), sep="\n")
    write_table("tasks.tsv", TASK_COLUMNS, (
        (result.task.name, result.task.core_count, round(result.wall_seconds), round(result.cpu_seconds))
        for result, _ in results))
    write_table("tests.tsv", ["task", "class", "test", "outcome", "seconds"], (
        (result.task.name, case.class_name, case.name, case.outcome, case.seconds)
        for result, cases in results for case in cases))
    print(f"The tasks used {sum(result.cpu_seconds for result, _ in results):.0f} s of CPU time on {len(cores)} cores.")
    return [case for _, cases in results for case in cases], failures


def find_unreported_classes(cases: Iterable[TestCase]) -> list[Failure]:
    reported_names = {case.class_name.partition("$")[0] for case in cases}
    missing_names = [name for _, name, _ in list_test_classes() if name not in reported_names]
    return [Failure("test classes without a report", missing_names)] if missing_names else []


def main() -> int:
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    parser.add_argument("--newest-postgres", required=True, help=argparse.SUPPRESS)
    parser.add_argument("pattern", nargs="?", type=re.compile, help="run only the tasks whose names contain this regex")
    arguments = parser.parse_args()
    tasks = [task for task in list_tasks(arguments.newest_postgres)
             if arguments.pattern is None or arguments.pattern.search(task.name)]
    if not tasks:
        parser.error(f"no task name matches {arguments.pattern.pattern!r}")

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    start_time, cores = time.monotonic(), os.sched_getaffinity(0)
    shutil.rmtree(OUTPUT_DIRECTORY, ignore_errors=True)
    cases, failures = [], build_release(cores)
    if not failures:
        cases, failures = run_queue(sort_longest_first(tasks), cores)
        if arguments.pattern is None:
            failures += find_unreported_classes(cases)
    counts = collections.Counter(case.outcome for case in cases)
    print(*format_failures(failures), f"{'FAILED' if failures else 'PASSED'} in {time.monotonic() - start_time:.0f} s. "
          f"Tests: {', '.join(f'{count} {outcome}' for outcome, count in sorted(counts.items())) or 'none'}. "
          f"Logs: {OUTPUT_DIRECTORY}", sep="\n")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
