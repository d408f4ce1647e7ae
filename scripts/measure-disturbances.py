#!/usr/bin/python3
"""Disturbs a local PostgreSQL cluster under an open-loop on-sale, and prints the p99 of every second in ms.

The scenarios run one after another under one driver process. A bar marks the end of each fault. The exit code is 1 if a
scenario failed a transaction or missed its limit, or if the driver found an anomaly.
"""

import argparse
import json
import pathlib
import re
import shlex
import subprocess
import sys
import time

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "system-tests/src/test/python"))

from disturbances.cluster import DisturbedCluster  # noqa: E402
from disturbances.report import Result  # noqa: E402
from disturbances.scenarios import SCENARIOS  # noqa: E402
from support.cluster import LAUNCHER  # noqa: E402

LOAD_SHARE = 0.7
# The time before each fault in which its target is looked up.
PREPARATION_SECONDS = 2
DRIVER_WARMUP_SECONDS = 12


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS, metavar="SCENARIO", help=", ".join(SCENARIOS))
    parser.add_argument("--rate", type=int, help="transactions per second (default: 70%% of the measured goodput)")
    parser.add_argument("--replicas", type=int, default=4)
    parser.add_argument("--dispatchers", type=int, default=2)
    parser.add_argument("--scale", type=int, default=50)
    parser.add_argument("--limit-ms", type=float, default=25)
    parser.add_argument("--warmup", type=int, default=40, help="seconds of closed loop before the measurement")
    parser.add_argument("--bench-options", default="--connections 160 --open-holds 1000", help="default: %(default)s")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of the cluster")
    return parser.parse_args()


def start_driver(cluster, options, *arguments):
    command = [LAUNCHER, "bench", "on-sale", "--dir", cluster.directory, "--skip-load", "--json", "--limit-ms",
               options.limit_ms, *shlex.split(options.bench_options), *arguments]
    with open(f"{cluster.work_directory}/report.json", "w") as report, open(f"{cluster.work_directory}/progress", "w") as log:
        return subprocess.Popen(list(map(str, command)), stdout=report, stderr=log, start_new_session=True)


def read_progress(cluster):
    return pathlib.Path(cluster.work_directory, "progress").read_text()


def read_report(cluster, driver):
    if driver.wait() > 1:
        sys.exit(f"the driver exited with {driver.returncode}:\n{read_progress(cluster)}")
    return json.loads(pathlib.Path(cluster.work_directory, "report.json").read_text())


def find_rate(cluster, options):
    report = read_report(cluster, start_driver(cluster, options, "--warmup", options.warmup, "--duration", 5))
    print(f"closed loop: {report['steps'][0]['committed_per_second']:,.0f} per second", flush=True)
    if options.rate:
        return options.rate
    goodput = read_report(cluster, start_driver(cluster, options, "--goodput", "--duration", 5))["goodput"]
    print(f"goodput: {goodput:,.0f} per second", flush=True)
    return round(LOAD_SHARE * goodput) or sys.exit(f"no rate met --limit-ms {options.limit_ms}")


def wait_for_origin(cluster, driver):
    """Returns the value of `time.monotonic` at which the driver's first measured second began."""
    while not re.search(r"^ +1 s:", read_progress(cluster), re.M):
        if driver.poll() is not None:
            sys.exit(f"the driver exited with {driver.returncode}:\n{read_progress(cluster)}")
        time.sleep(0.02)
    return time.monotonic() - 1


def run_scenarios(cluster, options, rate):
    """Returns the driver's report, and the name, target, start and end of each scenario."""
    scenarios = [SCENARIOS[name] for name in options.scenarios]
    duration = 1 + sum(PREPARATION_SECONDS + scenario.fault_seconds + scenario.settle_seconds for scenario in scenarios)
    driver = start_driver(cluster, options, "--rate", rate, "--warmup", DRIVER_WARMUP_SECONDS, "--duration", duration)
    try:
        cluster.find_leader()
        origin, end_second, timeline = wait_for_origin(cluster, driver), 1, []

        def sleep_until(second):
            time.sleep(max(0, origin + second - time.monotonic()))

        for name, scenario in zip(options.scenarios, scenarios):
            start_second = end_second + PREPARATION_SECONDS
            target, fault = scenario.prepare(cluster)
            sleep_until(start_second)
            if (delay_seconds := time.monotonic() - origin - start_second) > 0.1:
                target += f", started {delay_seconds:.1f} s late"
            with fault:
                sleep_until(start_second + scenario.fault_seconds)
            end_second = start_second + scenario.fault_seconds + scenario.settle_seconds
            sleep_until(end_second)
            timeline.append((name, target, start_second, end_second))
        return read_report(cluster, driver), timeline
    finally:
        driver.kill()


def main():
    options = parse_options()
    scenarios = [SCENARIOS[name] for name in options.scenarios]
    with DisturbedCluster({"certifier": 3, "replica": options.replicas, "dispatcher": options.dispatchers},
                          dict(setting.split("=", 1) for setting in options.set),
                          {prefix for scenario in scenarios for prefix in scenario.delayed_prefixes},
                          any(scenario.has_disk_faults for scenario in scenarios)) as cluster:
        cluster.run_command("bench", "on-sale", "--load-only", "--scale", str(options.scale), timeout=None)
        rate = find_rate(cluster, options)
        report, timeline = run_scenarios(cluster, options, rate)
    [step] = report["steps"]
    print(f"offered: {rate:,} per second; errors: {step['errors']}; anomalies: {report['anomalies']}")
    results = [Result(name, target, step["seconds"][start:end], SCENARIOS[name].fault_seconds,
                      SCENARIOS[name].allowed_seconds, options.limit_ms) for name, target, start, end in timeline]
    for result in results:
        print("\n".join(result.format_lines()))
    return 0 if not report["anomalies"] and all(result.has_passed() for result in results) else 1


sys.exit(main())
