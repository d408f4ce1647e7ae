#!/usr/bin/python3
"""Disturbs a local PostgreSQL cluster under an open-loop on-sale, and prints the p99 of every second in ms.

The faults run first, in the given order, and then the changes of traffic. A bar marks the end of each disturbance. The exit
code is 1 if a scenario failed a transaction or missed its limit, or if the driver found an anomaly.
"""

import argparse
import pathlib
import sys

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "system-tests/src/test/python"))

from disturbances.cluster import DisturbedCluster  # noqa: E402
from disturbances.driver import run_driver  # noqa: E402
from disturbances.scenarios import FAULT_SCENARIOS, measure_faults  # noqa: E402
from disturbances.traffic import TRAFFIC_SCENARIOS  # noqa: E402

LOAD_SHARE = 0.7


def parse_options():
    names = [*FAULT_SCENARIOS, *TRAFFIC_SCENARIOS]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=names, metavar="SCENARIO", help=", ".join(names))
    parser.add_argument("--rate", type=int, help="transactions per second (default: 70%% of the measured goodput)")
    parser.add_argument("--replicas", type=int, default=4)
    parser.add_argument("--dispatchers", type=int, default=2)
    parser.add_argument("--scale", type=int, default=50)
    parser.add_argument("--limit-ms", type=float, default=25)
    parser.add_argument("--warmup", type=int, default=40, help="seconds of closed loop before the measurement")
    parser.add_argument("--bench-options", default="--connections 160 --open-holds 1000", help="default: %(default)s")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of the cluster")
    return parser.parse_args()


def find_rate(cluster, options):
    [step] = run_driver(cluster, options, "--warmup", options.warmup, "--duration", 3)["steps"]
    print(f"closed loop: {step['committed_per_second']:,.0f} per second", flush=True)
    if options.rate:
        return options.rate
    goodput = run_driver(cluster, options, "--goodput", "--duration", 5)["goodput"]
    print(f"goodput: {goodput:,.0f} per second", flush=True)
    return round(LOAD_SHARE * goodput) or sys.exit(f"no rate met --limit-ms {options.limit_ms}")


def measure_scenarios(cluster, options, faults):
    """Yields the name and the Result of each scenario."""
    cluster.run_command("bench", "on-sale", "--load-only", "--scale", str(options.scale), timeout=None)
    if any(fault.has_zones for fault in faults):
        cluster.assign_zones()
    rate = find_rate(cluster, options)
    print(f"offered: {rate:,} per second", flush=True)
    if faults:
        yield from zip(filter(FAULT_SCENARIOS.get, options.scenarios), measure_faults(cluster, options, rate, faults))
    for name in filter(TRAFFIC_SCENARIOS.get, options.scenarios):
        yield name, TRAFFIC_SCENARIOS[name](cluster, options, rate)


def main():
    options = parse_options()
    faults = [FAULT_SCENARIOS[name] for name in options.scenarios if name in FAULT_SCENARIOS]
    exit_code = 0
    with DisturbedCluster({"certifier": 3, "replica": options.replicas, "dispatcher": options.dispatchers},
                          dict(setting.split("=", 1) for setting in options.set),
                          {prefix for fault in faults for prefix in fault.delayed_prefixes},
                          any(fault.has_disk_faults for fault in faults)) as cluster:
        for name, result in measure_scenarios(cluster, options, faults):
            print("\n".join(result.format_lines(name)), flush=True)
            exit_code |= not result.has_passed()
    return exit_code


sys.exit(main())
