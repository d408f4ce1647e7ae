#!/usr/bin/python3
"""Prints where the time of a running benchmark goes: CPU and run queues by role, and latency by stage.

Usage: account-time.py DIRECTORY SECONDS. DIRECTORY contains the local cluster or the peer, and the driver's
standard error as the file `progress`. The sample starts with the next measured second.
"""

import collections
import dataclasses
import os
import pathlib
import re
import sys
import time
import tomllib
import urllib.request

TICK_SECONDS = 1 / os.sysconf("SC_CLK_TCK")
TIMERS = re.compile(
    r'(?m)^lazyrep_(?:dispatcher_stage|certifier_(entry_\w+))_seconds_(sum|count)(?:\{stage="(\w+)"\})? (\S+)')
COUNTERS = re.compile(
    r"(?m)^lazyrep_(?:dispatcher_(cached_reads|delayed_updates|failed_speculations|resends|retries)"
    r"|certifier_(barriers))_total (\S+)")
APPLIED_VERSION = re.compile(r"(?m)^lazyrep_replica_applied_version (\S+)")


@dataclasses.dataclass(frozen=True)
class ThreadSample:
    role: str
    node: str
    user_seconds: float
    running_seconds: float
    runnable_seconds: float
    time_slice_count: int


def read_processes():
    """Returns the parent's id and the command line of each process."""
    processes = {}
    for path in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            parent_id = int((path / "stat").read_text().rpartition(") ")[2].split()[1])
            processes[int(path.name)] = parent_id, (path / "cmdline").read_text().replace("\0", " ")
        except (FileNotFoundError, ProcessLookupError):
            continue
    return processes


def classify_processes(directory):
    """Returns the role and the node of each process that belongs to `directory`."""
    processes = read_processes()
    classes = {}
    for process_id, (parent_id, command) in processes.items():
        grandparent_id, parent_command = processes.get(parent_id, (0, ""))
        # A replica's directory is in the command of its agent, and a peer's in that of its postmaster.
        owner_command = processes.get(grandparent_id, (0, ""))[1] + parent_command
        if directory in command and (node := re.search(r"java .*--id (([a-z]+)-\d+)", command)):
            classes[process_id] = node[2].replace("replica", "agent"), node[1]
        elif directory in command and re.search(r"java .* bench on-sale", command):
            classes[process_id] = "driver", "driver"
        elif command.startswith("postgres: ") and (
                node := re.search(re.escape(directory) + r".*?(replica-\d+|primary|standby\d+)", owner_command)):
            is_applier = re.search("lazyrep_agent|startup|walreceiver|walsender", command)
            is_executor = re.search(r"\[local\]|127\.0\.0\.1\(", command)
            classes[process_id] = "pg-apply" if is_applier else "pg-execute" if is_executor else "pg-other", node[1]
    return classes


def sample_threads(classes):
    samples = {}
    for process_id, (role, node) in classes.items():
        try:
            for path in pathlib.Path(f"/proc/{process_id}/task").iterdir():
                user_ticks = int((path / "stat").read_text().rpartition(") ")[2].split()[11])
                running_nanos, runnable_nanos, time_slice_count = map(int, (path / "schedstat").read_text().split())
                samples[path.name] = ThreadSample(
                    role, node, user_ticks * TICK_SECONDS, running_nanos / 1e9, runnable_nanos / 1e9, time_slice_count)
        except (FileNotFoundError, ProcessLookupError):
            continue
    return samples


def fetch_metrics(directory, name_pattern):
    """Yields the metrics of each node whose name matches. The peer has none."""
    for path in pathlib.Path(directory).glob("*/lazyrep.toml"):
        for name, node in tomllib.loads(path.read_text())["nodes"].items():
            if re.match(name_pattern, name):
                with urllib.request.urlopen(f"http://{node['host']}:{node['http_port']}/metrics") as response:
                    yield response.read().decode()


def sample_metrics(directory):
    """Returns the sums over all dispatchers and certifiers."""
    totals = collections.Counter()
    for text in fetch_metrics(directory, "dispatcher|certifier"):
        for entry_stage, statistic, stage, value in TIMERS.findall(text):
            totals[stage or entry_stage, statistic] += float(value)
        for dispatcher_counter, certifier_counter, value in COUNTERS.findall(text):
            totals[dispatcher_counter or certifier_counter, "total"] += float(value)
    return totals


def print_lag(directory):
    """A rate is sustainable only if the replicas without transactions keep up too."""
    versions = [float(APPLIED_VERSION.search(text)[1]) for text in fetch_metrics(directory, "replica")]
    if versions:
        print(f"version {versions[0]:.0f}; thousands behind the first replica:",
              *(f"{max(0, versions[0] - version) / 1000:.0f}" for version in versions[1:]))


def sample_machine():
    """Returns the seconds that all cores have been idle, idle with disk requests, and stolen."""
    ticks = pathlib.Path("/proc/stat").read_text().split()
    return collections.Counter(
        {name: int(ticks[index]) * TICK_SECONDS for name, index in (("idle", 4), ("iowait", 5), ("steal", 8))})


def wait_for_commit_counts(progress_path, second_count):
    """Returns the commits of each measured second, once the driver has reported at least `second_count` seconds."""
    while len(counts := re.findall(r"\d s: +([\d,]+) committed", progress_path.read_text())) < second_count:
        time.sleep(0.02)
    return [int(count.replace(",", "")) for count in counts]


def print_roles(before, after, seconds, transaction_count):
    roles = collections.defaultdict(lambda: [0.0] * 4)
    busiest_threads = collections.Counter()
    replica_cores = collections.Counter()
    for thread_id, end in after.items():
        start = before.get(thread_id, ThreadSample(end.role, end.node, 0, 0, 0, 0))
        differences = [new - old for old, new in zip(dataclasses.astuple(start)[2:], dataclasses.astuple(end)[2:])]
        for role in (end.role, "total"):
            roles[role] = [total + difference for total, difference in zip(roles[role], differences)]
            busiest_threads[role] = max(busiest_threads[role], differences[1] / seconds)
        if end.role == "agent" or end.role.startswith("pg-"):
            replica_cores[end.node] += differences[1] / seconds
    print("role       cores us/tx user queued slices/tx busiest-thread")
    for role, (user, running, runnable, time_slice_count) in sorted(roles.items()):
        micros = 1e6 / transaction_count
        print(f"{role:10} {running / seconds:5.1f} {running * micros:5.0f} {user * micros:4.0f} {runnable * micros:6.0f}"
              f" {time_slice_count / transaction_count:5.2f} {busiest_threads[role]:4.0%}")
    print("cores by replica:", *(f"{cores:.2f}" for _, cores in replica_cores.most_common()))


def print_metrics(metrics, seconds):
    stages = [f"{name} {metrics[name, 'sum'] / count * 1e3:.2f} ({count / seconds:.0f})"
              for (name, statistic), count in metrics.items() if statistic == "count"]
    if stages:
        print("mean ms (per s):", ", ".join(stages))
        print("per s:", ", ".join(
            f"{name} {count / seconds:.0f}" for (name, statistic), count in metrics.items() if statistic == "total"))


def main(directory, seconds):
    progress_path = pathlib.Path(directory, "progress")
    wait_for_commit_counts(progress_path, 1)
    classes = classify_processes(directory)
    start_second = len(wait_for_commit_counts(progress_path, 1)) + 1
    wait_for_commit_counts(progress_path, start_second)
    machine, threads, metrics = sample_machine(), sample_threads(classes), sample_metrics(directory)
    transaction_count = sum(wait_for_commit_counts(progress_path, start_second + seconds)[start_second:][:seconds])
    machine, last_threads, metrics = sample_machine() - machine, sample_threads(classes), sample_metrics(directory) - metrics
    print(f"sampled {seconds} s at {transaction_count / seconds:.0f} tx/s; cores of the machine:",
          ", ".join(f"{name} {total / seconds:.1f}" for name, total in machine.items()))
    print_roles(threads, last_threads, seconds, transaction_count)
    print_metrics(metrics, seconds)
    print_lag(directory)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(sys.argv[1], int(sys.argv[2]))
