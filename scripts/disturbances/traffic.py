"""Scenarios in which the traffic changes. Each has a driver process of its own."""

from disturbances.driver import WARMUP_SECONDS, Driver, run_driver
from disturbances.logins import open_connections
from disturbances.report import Result

SURGE_SECONDS = 20
NEW_CONNECTION_COUNT = 5000
# Burst.OVERLOAD_START_SECOND and Burst.OVERLOAD_END_SECOND
OVERLOAD_START_SECOND, OVERLOAD_END_SECOND = 10, 20


def measure_burst(cluster, options, rate):
    step = run_driver(cluster, options, "--variant", "burst", "--rate", rate, "--warmup", WARMUP_SECONDS // 2,
                      "--duration", 3)["steps"][-1]
    # The driver gives up the updates that exceed the capacity, so only unknown outcomes count as failures.
    return Result(f"{step['offered_per_second']:,.0f} per second on average", step["seconds"][OVERLOAD_START_SECOND:],
                  OVERLOAD_END_SECOND - OVERLOAD_START_SECOND, allowed_seconds=0, limit_ms=options.limit_ms,
                  judged_kinds=("reads",), failure_count=step["unknown_outcomes"])


def measure_surge(cluster, options, rate, idle_seconds=5, prepare=lambda _: None):
    with Driver(cluster, options, "--rate", rate, "--warmup", WARMUP_SECONDS, "--idle-seconds", idle_seconds,
                "--duration", SURGE_SECONDS) as driver:
        driver.wait_for_progress("^idle for")
        prepare(cluster)
        driver.wait_for_progress("^the traffic starts")
        ports = [cluster.port + index for index in range(options.dispatchers)]
        failed_login_count, login_seconds = open_connections(ports, NEW_CONNECTION_COUNT, SURGE_SECONDS)
        step = driver.read_report()["steps"][-1]
    return Result(f"{NEW_CONNECTION_COUNT:,} logins in {login_seconds:.1f} s", step["seconds"], SURGE_SECONDS,
                  allowed_seconds=2, limit_ms=options.limit_ms, failure_count=step["failed"] + failed_login_count)


def restart_cluster(cluster):
    cluster.run_command("cluster", "down")
    cluster.run_command("cluster", "up")


def measure_cold_surge(cluster, options, rate):
    return measure_surge(cluster, options, rate, idle_seconds=35, prepare=restart_cluster)


TRAFFIC_SCENARIOS = {"burst": measure_burst, "surge": measure_surge, "cold-surge": measure_cold_surge}
