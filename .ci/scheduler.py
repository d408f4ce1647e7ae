"""Runs commands from one queue, each on CPU cores of its own. journal/ci-design.md says why."""

import contextlib
import ctypes
import dataclasses
import multiprocessing
import multiprocessing.connection
import os
import pathlib
import resource
import signal
import subprocess
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence

PR_SET_CHILD_SUBREAPER = 36


@dataclasses.dataclass(frozen=True)
class Task:
    name: str
    command: Sequence[str]
    core_count: int
    # It receives output.log, and the command's JUnit reports.
    output_directory: pathlib.Path
    environment: Mapping[str, str] = dataclasses.field(default_factory=dict)
    # It only ends a task that hangs outside its tests, which have their own timeouts.
    timeout_seconds: float = 3000

    @property
    def log_path(self) -> pathlib.Path:
        return self.output_directory / "output.log"


@dataclasses.dataclass(frozen=True)
class Result:
    task: Task
    # None after the task's timeout.
    exit_code: int | None
    wall_seconds: float
    # Of all descendants, also of those that have detached.
    cpu_seconds: float


def run_tasks(tasks: Iterable[Task], cores: Iterable[int]) -> Iterator[Result]:
    """Starts `tasks` in order, each as soon as enough of `cores` are free. Yields the results as they arrive."""
    free_cores, queue = sorted(cores), list(tasks)
    total_core_count = len(free_cores)
    workers: dict[multiprocessing.connection.Connection, tuple[multiprocessing.Process, list[int]]] = {}
    try:
        while queue or workers:
            while queue and (core_count := min(queue[0].core_count, total_core_count)) <= len(free_cores):
                task_cores, free_cores = free_cores[:core_count], free_cores[core_count:]
                receiver, sender = multiprocessing.Pipe(duplex=False)
                worker = multiprocessing.Process(target=run_worker, args=(queue.pop(0), task_cores, sender))
                worker.start()
                sender.close()
                workers[receiver] = worker, task_cores
            for receiver in multiprocessing.connection.wait(list(workers)):
                worker, task_cores = workers.pop(receiver)
                with receiver:
                    result = receiver.recv()
                worker.join()
                free_cores = sorted(free_cores + task_cores)
                yield result
    finally:
        for worker, _ in workers.values():
            worker.terminate()
            worker.join()


def run_worker(task: Task, cores: list[int], sender: multiprocessing.connection.Connection) -> None:
    """Runs `task` in this process's subtree. Nodes detach from their parents, so the worker adopts them."""
    if ctypes.CDLL(None, use_errno=True).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), "prctl(PR_SET_CHILD_SUBREAPER) failed")
    os.sched_setaffinity(0, cores)
    signal.signal(signal.SIGTERM, raise_system_exit)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGALRM, raise_timeout)
    task.output_directory.mkdir(parents=True, exist_ok=True)
    start_time, exit_code = time.monotonic(), None
    try:
        with task.log_path.open("w") as log:
            process = subprocess.Popen(task.command, env=os.environ | task.environment, stdin=subprocess.DEVNULL,
                                       stdout=log, stderr=subprocess.STDOUT)
        with contextlib.suppress(TimeoutError):
            signal.setitimer(signal.ITIMER_REAL, task.timeout_seconds)
            exit_code = reap_children_until_exit(process.pid)
            signal.setitimer(signal.ITIMER_REAL, 0)
    finally:
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT, signal.SIGTERM])
        kill_descendants()
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    sender.send(Result(task, exit_code, time.monotonic() - start_time, usage.ru_utime + usage.ru_stime))


def reap_children_until_exit(process_id: int) -> int:
    """Returns the exit code of the child `process_id`."""
    while True:
        child_id, status = os.wait()
        if child_id == process_id:
            return os.waitstatus_to_exitcode(status)


def kill_descendants() -> None:
    """The children of a killed child become children of this process, and are killed in the next round."""
    children_path = pathlib.Path(f"/proc/self/task/{os.getpid()}/children")
    while child_ids := [int(text) for text in children_path.read_text().split()]:
        for child_id in child_ids:
            os.kill(child_id, signal.SIGKILL)
        for child_id in child_ids:
            os.waitpid(child_id, 0)


def raise_timeout(*_: object) -> None:
    raise TimeoutError


def raise_system_exit(*_: object) -> None:
    raise SystemExit(1)
